# UF1: beside overlapping writers and DDL, a replica's stream takes minutes to start (open)

## Found by
An independent tester (a model), who was asked to break the fix of [TZ2](TZ2.md).

## How it showed
With writers of 2 s that overlap, and one lost connection, the next stream took 126 to 169 s while a partition was added every 2 s. After one DDL it took 82 to 90 s, and with none 18 to 60 s. Without scouts, 51 of 595 multi-gets were refused meanwhile. No answer was wrong.

## Cause
A replica needs records from the primary to make or advance a slot. The keeper forces them ever more slowly, down to one in 15 s, while each round of `createSoundSlot` starts its own limit at 5 s again. So attempts are cancelled before their records come.

## Fix
None was built, for lack of time. Left to try: carry the limit from round to round, and have the stream ask for a record when it needs one.
`TestAStreamStartsWhileDDLGoesOn` logs the records itself, and so does not show this.

## Cost
None.

## Test
`TestASlotThatWaitsGetsItsRecordsWithinOneAttempt` is expected to fail. It shows only the keeper's half of the cause.
