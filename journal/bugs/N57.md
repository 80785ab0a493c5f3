# N57: after a switch of WAL segments, each read of a session was a fill

## Found by
An independent tester (a model).

## How it showed
200 reads of one row on a quiet lone server cost 200 origin reads.

## Cause
A fill's upper bound lay past the longer header of a segment's first page, where no flush reaches until the next record.

## Fix
In 8e69c2d. While a primary stays quiet, a fill is dated by its last commit.

## Cost
None known.

## Test
`TestASessionOnAQuietServerHitsAfterASwitchOfSegments`, which counts 200 at c2c423e.
