# UJ2: DDL on an inheritance parent broke a cached table's updates

## Found by
An independent tester (a model).

## How it showed
`ALTER TABLE base DROP id` took the primary key of a cached child. It stayed published, and PostgreSQL rejected its updates: 2 of 2.

## Cause
PostgreSQL tells an event trigger only of the table that the command names.

## Fix
The trigger also checks each cached table that descends from that one, by inheritance or as a partition.

## Cost
Each `ALTER TABLE` looks up the cached tables' ancestors. In a tester's one run with 200 cached tables, on a busy machine, an unrelated one went from 31 to 52 ms.

## Test
`TestDDLOnAnInheritanceParentBreaksNoUpdate` fails without the fix.
