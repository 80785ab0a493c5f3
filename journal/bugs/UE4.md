# UE4: a set-up beside a dump held up tokens for 10 s

## Found by
An independent tester (a model), who was asked to break the fix of [UB2](UB2.md).

## How it showed
Over a set-up of 1e2676e, with a transaction that had read all tables, a token took 9.1 s. The set-up then failed. An upgrade from the release does not meet this.

## Cause
Adding `freshet.released.began` queues for an exclusive lock, and tokens read that table.

## Fix
That statement waits for 0.2 s, and the error says what to wait for.

## Cost
None.

## Test
`TestASetUpThatAddsAColumnHoldsUpNoTokenForLong` fails without the fix.
