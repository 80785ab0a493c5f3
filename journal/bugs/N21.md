# N21: A primary that restarted as a standby served commits that only it had

## Found by
An independent tester (a model).

## How it showed
Every third fill returned an unacknowledged row, which the failover then took back with no `LOST`.

## Cause
Whatever a member in recovery had replayed was taken to be on two members. A former primary replays its own log.

## Fix
Work after c2c423e already kept a restarted member from filling until a primary had answered, and both scripts held there. Its position still counted as durable. It now counts for nothing until it is verified: see [N27](N27.md).

## Cost
None beyond N27's.

## Test
`TestAPrimaryThatRestartsAsAStandbyMakesNothingSecure`, which fails with the flaw `verify`.
