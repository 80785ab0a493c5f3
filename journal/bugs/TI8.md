# TI8: a Redis session that only committed was refused for good

## Found by
An independent tester (a model).

## How it showed
After 700 commits with no read, every read said that the token was too long and named `join`, which gave the same error.

## Cause
`join` held each argument to the 32 KiB of one token. The recipe and the examples never shortened a session after a commit.

## Fix
`join` cuts a long argument at commas, as the middleware does, so it takes any session of up to 256 KiB. The recipe and the examples call it when a commit takes the session past 2 KB.

## Cost
In the examples, one more request for about 40 commits with no read between them.

## Test
`TestAStockClientReadsManyOfItsOwnWritesWithAShortToken`, which failed before.
