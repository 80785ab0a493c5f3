# W806: DDL with no later write left nothing to save (open)

## Found by
An independent tester (a model).

## How it showed
A column was renamed, and 2,000 rows refilled. No cached row was written afterwards. The node's stop saved no row, and gave no warning.

## Cause
`Saving.Pick` rightly leaves out rows that were read after DDL which follows the landmark. But with no commit of a cached row, `Reader.stepSurveys` renews the landmark only after 4 MB of WAL.

## Fix
None yet. Also renew a landmark that lies before the last change of the catalog.

## Test
`TestTheLandmarkIsRenewedAfterDDLWithNoLaterWrite` is expected to fail.
