# Y307: With an open part, each overlapping read still left a cookie

## Found by
An independent tester (a model).

## How it showed
After `freshet.token($1)`, 220 reads left 240 cookies.

## Cause
Each read lowers such a part to another position, and [G301](G301.md)'s fix named it as a write's.

## Fix
It shares the names of reads. It is never reported lost, so nothing is given up.

## Cost
None.

## Test
`TestHundredsOfOverlappingReadsLeaveFewCookiesAndTheWrite`.
