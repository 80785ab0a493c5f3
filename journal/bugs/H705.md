# H705: After a seizure, a read of a reference table crashed the node

## Found by
An independent tester (a model), on real processes.

## How it showed
A session with a token from before a seizure read a reference table, and each node that it reached panicked. def741c does not have it.

## Cause
Commit 86a44fae indexed the record of owners by a key's bucket with no check. A reference table's bucket is not in it.

## Fix
Every such look-up goes through one function, which gives an empty record for an unknown bucket.

## Cost
None.

## Test
`TestASeizureDoesNotConcernAReferenceTable` crashed its node without the fix.
