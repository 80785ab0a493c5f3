# U701: A table that is renamed into place while unfit passes for restored

**Open.** It gives a needless `LOST`, and only with no event triggers. def741c does not have it.

## Found by
An independent tester (a model), on real processes.

## How it showed
One migration filled a copy and gave it the cached name. The next added its primary key. Each ended with `freshet.publish()`, and the shard's earlier tokens got `LOST`.

## Cause
The first call gives the table its triggers. [R704](R704.md)'s mark is set only on a table that leaves the publication, and this one was never in it.

## Fix
None was tried. The mark could be set wherever `freshet.publish()` itself gives triggers to an unfit table.

## Test
`TestATableThatIsRenamedIntoPlaceWhileUnfitIsNotRestored` is expected to fail.
