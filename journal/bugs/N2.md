# N2: DDL that committed while a new slot waited was never seen by its decoding

## Found by
An independent tester (a model).

## How it showed
A partition was attached, a table published or a label renamed while a stream started. 98 to 100 of 100 later updates were then missed or mislabelled.

## Cause
PostgreSQL ignores commits in the first stage of making a slot, so the slot decoded under the catalog from before.

## Fix
The published tables are fingerprinted before and after a slot is made, and it is made again if they differ. It came with 8e69c2d.

## Cost
A stream that starts across DDL starts later.

## Test
`TestASlotThatWasMadeAcrossDDLIsNotUsed` failed in all three cases with the comparison taken out. [The random histories](../random-histories.md#with-a-fix-taken-out) find it too.
