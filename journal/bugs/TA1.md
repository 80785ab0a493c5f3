# TA1: a scout overlooked writes from just before `ALTER DATABASE ... SET TABLESPACE`

## Found by
An independent tester (a model).

## How it showed
The nodes were shut out, one last write committed, and the database was moved. A scout bridged the gap, and the old row was served, to the write's own token too.

## Cause
The scout named each table's file by its present tablespace. Earlier records carry the old one. The move takes no table lock and changes no row of `pg_class`, so nothing said so.

## Fix
The scout matches files by database and number alone. That also covers a move there and back, which the tablespace in the fingerprint would not have.

## Cost
A file with the same number in another tablespace would add keys, or name the table. PostgreSQL draws the numbers from one counter, so that takes a wraparound.

## Test
`TestAScoutFindsAWriteFromBeforeItsDatabaseMoved`. Without the fix the scout found nothing.
