# UF1: beside overlapping writers and DDL, a replica's stream takes minutes to start

## Found by
An independent tester (a model), who was asked to break the fix of [TZ2](TZ2.md).

## How it showed
With writers of 2 s that overlap, and one lost connection, the next stream took 126 to 169 s while a partition was added every 2 s. After one DDL it took 82 to 90 s, and with none 18 to 60 s. Without scouts, 51 of 595 multi-gets were refused meanwhile. No answer was wrong.

## Cause
A replica needs records from the primary to make or advance a slot. The keeper forces them ever more slowly, down to one in 15 s, while each round of `createSoundSlot` starts its own limit at 5 s again. So attempts are cancelled before their records come.

## Fix
The stream tells the keeper when an attempt, or the advancing of a slot, begins. The keeper's back-off starts anew from there. All rounds share one limit, which only grows.
A slot that stays stuck still has few records forced, since each attempt lasts twice as long as the one before. Advances, which the member logs, come ever more slowly.

The tester's script now has a stream after 18 s with a run of DDL, 18 s with one, and 15 s with none. With writers of 7 s and a run of DDL it took 79 s.
PostgreSQL needs several rounds of writers for a slot, so the time still grows with their length.

## Cost
About 15 more forced records for each attempt after the first, by the back-off's rule.

## Test
`TestASlotThatWaitsGetsItsRecordsWithinOneAttempt` and `TestAReplicasSlotAsksForRecordsAtEachStepAndKeepsItsLimit` fail without the fix.
The first used to ask for fast forcing without end, which `TestASlotThatWaitsHasRecordsForcedEverMoreSlowly` forbids.
