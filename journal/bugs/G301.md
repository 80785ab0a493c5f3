# G301: A browser evicted a write's cookie, and the site's login

## Found by
An independent tester (a model).

## How it showed
A page made one write and 220 reads at once. Chromium keeps 180 cookies, so the next read missed the write, and the user was logged out.

## Cause
Each response set the whole token under a new name: see [TI2](TI2.md).

## Fix
A response sets only what its request lacked. A write's part is named by its content, and the parts of reads share 32 names. One may then overwrite a higher one, so any response with a new part also sets one fixed cookie for 3 s. That has reads wait for a new proof, whichever response came last.

## Cost
For 2 s after a user writes or sees a change, their reads cost as much as strict ones. TI2 has what is left.

## Test
`TestHundredsOfOverlappingReadsLeaveFewCookiesAndTheWrite`.
