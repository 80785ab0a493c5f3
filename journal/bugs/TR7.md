# TR7: the changelog left out two changes to moves

## Found by
An independent tester (a model), who was asked to break the fix of [TJ2](TJ2.md).

## How it showed
Under `acks: quorum`, a move failed if a member cascades or goes by another name. So did c2c423e's way to repeat a take, once the new shard had had writes. The changelog named neither.

## Cause
Both follow from checks that keep a move from losing rows, and were described only in the manual.

## Fix
The changelog names both.

## Cost
None.

## Test
None: no code changed.
