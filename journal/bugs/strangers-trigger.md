# strangers-trigger: A stranger's trigger holds up a set-up

## Found by
A model, by reading the set-up's SQL. The test then showed it.

## How it showed
A role gave its own table a trigger that calls `freshet.interlock`, and locked the table. The set-up waited for that lock.

## Cause
`freshet.surplus` takes any such table for one that was once cached, and `freshet.install` locks it to drop the trigger, or fails at its time limit.

## Why it is open
No fix was tried. To skip a busy table would leave the triggers on one that really was cached. It needs a record of the tables to which Freshet gave them.

## Test
`TestAStrangersTriggerHoldsUpNoSetUp`, which is expected to fail.
