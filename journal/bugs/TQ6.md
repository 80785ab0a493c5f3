# TQ6: A standby that was cut off after a segment switch was not noticed

## Found by
An independent tester (a model), who was asked to break the roll of [TL1](TL1.md).

## How it showed
On a quiet database with `archive_timeout`, reads were stale for 60 s after such a standby's promotion.

## Cause
A slot at a segment's end owed nothing, since tools that archive the log confirm only whole segments.

## Fix
A connection that has once confirmed part of a segment always owes the rest. The roll passes that on to later keepers. It ends with the connection, since `pg_receivewal` too confirms part of a segment when a stopping server asks.

A connection that was only ever seen at a segment's end still looks like an archiver's. That is listed under K1. Dropping the exemption would stop the reads of every shard with an archiver under a name of its own.

The exception for archivers has since been removed ([K1](K1.md)).

## Cost
One more field for each unlisted standby in reports and in etcd's `past/SHARD`.

## Test
`TestAStandbyThatIsCutOffAfterASegmentSwitchIsSilent` failed before. `TestAStandbyThatWasOnlySeenAtASegmentsEndIsSilentOnceCutOff` is expected to fail.
