# G301: A browser evicted a write's cookie, and the site's login

## Found by
An independent tester (a model).

## How it showed
A page made one write and 220 reads at once. Chromium keeps 180 cookies, so the next read missed the write, and the user was logged out.

## Cause
Each response set the whole token under a new name: see [TI2](TI2.md).

## Fix
At first the parts of reads shared 32 names, and one could overwrite a higher one. Now a process merges its overlapping responses' cookies: see [TI2](TI2.md).

## Cost
As for TI2.

## Test
`TestOverlappingResponsesLeaveEveryPositionInCookiesThatAProxyTakes`.
