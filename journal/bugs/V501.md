# V501: A table that was made from an edited dump gave LOST

## Found by
An independent tester (a model), on real processes.

## How it showed
A migration made its new table from `pg_dump -s`, edited to another schema. It copied the rows and swapped the table in. Every earlier token got `LOST`.

## Cause
The [birthmark](V406.md) had the table's name without its schema, so the edit left it whole.

## Fix
It now has both, as the dump's commands do. A partition made from a sibling's dump then had a mark that fitted its new name, so the mark also has a hash of the name.

## Cost
An edit that spares the comment's text still gives the alarm.

## Test
`TestATableThatIsMadeFromAnEditedDumpIsNoRestore` and `TestAPartitionThatIsMadeFromItsSiblingsDumpIsNoRestore` fail without their fixes.
