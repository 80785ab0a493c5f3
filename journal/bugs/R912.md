# R912: A move deletes a row that was loaded with a trigger disabled (open)

## Found by
An independent tester (a model), on real processes. Release 0.6 has it too.

## How it showed
The set-up was not a superuser's, so there were no event triggers. After the take, a job on the old shard disabled `freshet_insert`, loaded a row of the released bucket, and restored the trigger with `ENABLE ALWAYS`.
Step 7 then deleted the row's only copy, in spite of `freshet.may_delete`. `freshet status` did name a problem, which that step says to wait for. After a plain `ENABLE TRIGGER`, the step fails as it should.

## Cause
`freshet.require_rows_seen` looks for a part that has lost its stamp while its table has kept one, since a dump voids all stamps. A table that is not partitioned is its own only part, so it never fits.
`freshet.may_delete` checks only that the triggers are there and enabled.

## Fix
None yet. Both should refuse any part with rows whose stamp is void, until `freshet.publish()` has read it. A shard that was restored from a dump would then need that call before step 7.

## Cost
None.

## Test
`TestTheManualsLastStepDeletesNoRowThatWasLoadedWithATriggerDisabled` is expected to fail.
