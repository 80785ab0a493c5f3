# UP2: a reader got no LOST after a restore, if the log was last seen at a segment's end

## Found by
A review (a model).

## How it showed
A session read a write, and the idle server then switched segments, as `archive_timeout` makes it do. A base backup was restored, and had a checkpoint before the node saw it.
The session got the older row with no `LOST`. Without the switch it got `LOST`. Cached rows were dropped either way.

## Cause
The node told a restore from a crash by the last position that it had seen flushed. A segment's end is a page's end, where a crash can tear a record ([UI1](UI1.md)).

## Fix
The node also keeps the last position that it saw elsewhere, and a run that lacks that one is a restore.
If all the lost log was written between two probes and ended with a page, the node has no such position. That is left, with UI1.

## Cost
None.

## Test
`TestAReaderHearsOfARestoreThoughTheLogLastRestedAtASegmentsEnd` fails without the fix.
