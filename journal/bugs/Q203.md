# Q203: Rows read as absent after a routing label was renamed

## Found by
An independent tester (a model), on real processes.

## How it showed
The rename and a new set-up succeeded, and a strict read of a row under its new label gave nothing.

## Cause
The label's text is what is hashed, so a rename moves rows to another bucket with no write. Nothing read them again.

## Fix
The shard records the labels under which it was checked. A rename locks the table's writers out and reads the rows. One that no event trigger saw leaves the table unchecked at once, until `freshet.publish()`, `freshet.confine()` or a set-up has read it.

## Cost
A rename holds up writers for a scan of up to 256 MB. Labels are known by their oids, so a dump leaves such a table unchecked, and the upgrade reads it once.

## Test
`TestARenamedLabelWaitsForItsWriters`, `TestALabelThatIsRenamedUnseenLeavesItsTableUnchecked` and `TestRandomMigrations`.
