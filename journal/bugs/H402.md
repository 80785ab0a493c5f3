# H402: A crash made a node forget a restore

## Found by
An independent tester (a model), on real processes.

## How it showed
A node reported a write that an unseen restore had discarded. After a crash with no write before it, the same token got the older row.

## Cause
The only sign of the restore was a recovery that the present run's note would have named. That note had not been stored, and the crash erased the sign.

## Fix
[Recorded tokens](../recorded-tokens.md) do not depend on that. For the others: nodes and etcd keep that sign with the run that showed it.

## Cost
Two more fields for each run.

## Test
`TestACrashMakesNoNodeForgetARestore` has both kinds of token, and fails without the fix.
