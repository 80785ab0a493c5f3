# An added column sent reads to the database

## Found by
`workloads/tramline-large.yaml`, whose limit on absorption failed in the five seconds after `ADD COLUMN`.

## How it showed
A shard's origin reads went from 30 a second to between 240 and 400 for one second, and to 50 for the next twenty.

## Cause
A row gets the new column at its next read, but only once the feed has passed the change and brought a later proof. Until then every read of the table asked for a fill.
Absences were dropped for good, since the same change might have added a partition.

## Fix
Such a read hurries the feed and waits for it, for up to 100 ms. An absence is brought back like a row, unless the key's index changed too.

## Cost
None measured.

## Test
`TestAReadWaitsForTheFeedToPassAnAddedColumnAndTakesNoFill` and `TestAnAbsenceOutlastsAnAddedColumnUnlessTheRowMayHaveCome`.
