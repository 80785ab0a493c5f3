# UH3: dropping a typed table's key attribute left it published

## Found by
An independent tester (a model), who was asked to break the fix of [UD5](UD5.md).

## How it showed
After `ALTER TYPE ... DROP ATTRIBUTE id CASCADE`, PostgreSQL rejected the table's updates.

## Cause
The event trigger did not run for `ALTER TYPE`.

## Fix
It does, and checks every cached table.

## Cost
Each `ALTER TYPE` walks the cached tables' partitions.

## Test
`TestADropThatTakesTheKeyColumnBreaksNoUpdate` fails without the fix.
