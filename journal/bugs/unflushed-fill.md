# unflushed-fill: A fill of a commit that a crash discarded is served

Seeds 17704912 and 17877310 of `TestALongMigrationAmidOtherFaults/quorum` fail at abfb9ad. `TestTheNextRunsLogDoesNotConfirmAFillOfAnUnflushedCommit` plays their history to a keeper step by step, and fails without the fix.

1. The primary shows a commit made with `synchronous_commit = off`. A fill reads it, and waits until a replica has the log up to its bound.
2. The primary crashes before the flush, restarts within 50 ms, and writes other log there.
3. A replica answers with that log before the primary has shown the keeper its new run. The fill is published.

`Guard.confirm` compared the bound with `Continuity.Received`, which does not say whose run the log is. 127bfb3 has the same comparison, but was not run.
That position is now capped by what the fill's own member was last seen to hold.
