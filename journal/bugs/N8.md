# N8: the stream ignored a table whose configured name is over 63 bytes

## Found by
An independent tester (a model).

## How it showed
With a `relation` of 69 bytes that was set up beside a running node, 98 to 99 of 100 updates were missed.

## Cause
PostgreSQL cuts names to 63 bytes. The decoder compared the server's name with the uncut one, and took the table for one that is not cached.

## Fix
The decoder goes by the oids of the keeper's catalog, and compares no table's name. It came with 8e69c2d.

## Cost
None.

## Test
`TestATableWhoseNamePostgreSQLCutsIsStreamed` fails on c2c423e's program.
