# CI-early-listing: a test waited for ever for a fill that had no reason to start

## Found by
A full run of CI, which hung.

## Cause
`TestARowThatLeftTheDefaultPartitionIsNotAbsent` needs a catalog from inside a migration that has not committed. It had the new partition listed early by `SET CONSTRAINTS`, which no longer does that ([left-unlisted](left-unlisted.md)).
The fill then never came to wait for the migration's lock, and the test's own wait for that had no limit.

## Fix
The test lists the partition with `freshet.publish()`, checks that the table can be served, and waits for at most two minutes.
