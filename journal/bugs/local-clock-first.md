# A local read that paused could miss its session's write

## Found by
Reading the change that let a multi-get's keys share one reading of the clock. No release had it.

## How it showed
Only in a test. A caller pauses inside a local read, on a node that is cut off and lacks the session's write. Another read of the session drops that write's token for its age. The first then got the old row.

## Cause
The clock was read before the token was taken. A token is dropped on the promise that every read which begins later reflects the write, and this read counted as earlier.

## Fix
A reading of the clock serves only the token that was taken before it. Keys that have the same token still share one.

## Test
`TestATokenThatExpiresDuringAMultiGetLetsNoOldRowPass`.
