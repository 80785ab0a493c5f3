# UD5: a cascading drop of a key's type left its table published

## Found by
An independent tester (a model), who was asked to break the fix of [TM4](TM4.md).

## How it showed
After `DROP DOMAIN ... CASCADE` of the key's type, PostgreSQL rejected the table's updates, since it was published and had no replica identity.

## Cause
The event trigger did not run for such drops, and after others looked only for tables that had become fit.

## Fix
It runs for the drops of domains, types, collations and functions too. After any drop but a table's, it checks every cached table.

## Cost
Each such command walks the cached tables' partitions.

## Test
`TestADropThatTakesTheKeyColumnBreaksNoUpdate` fails without the fix.
