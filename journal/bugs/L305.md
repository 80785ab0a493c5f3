# L305: After a change of scope, the old scope's servers were still served

## Found by
An independent tester (a model), on real processes.

## How it showed
Patroni's address came to lead to another cluster, and the file's `scope` was changed to match. The reload succeeded, and strict reads went on giving the old cluster's rows.

## Cause
A file took over the members that had been found at the same address, whatever its scope.

## Fix
It takes them over only if they were found under its scope, or it states none. Otherwise Patroni is asked, as for a new address.

## Cost
Patroni must answer when a scope is added or changed.

## Test
`TestAFileInheritsNoMembersThatWereFoundUnderAnotherScope`, which failed without the fix.
