# long-statement: A batch job keeps sessions from leaving Freshet (open)

## Found by
A trial adoption (a model), which set the share from 1 to 0 beside a long statement. 128 of 138 reads were refused, each after 2 s.

## Cause
Before a session's query may follow its read from Freshet, [the primary must show what it saw](../shadow-reads.md#leaving-on-evidence).
To an ordinary role, a writer that only computes looks like one that has logged its commit and stalled.

## Why it is open
Keepers can tell the two apart, since they have each commit's id. At a share of 0 the rollout could ask the nodes for just that. It was not built, and would not help a fallback while the nodes are down.

## Test
`TestASessionLeavesFreshetBesideALongStatement` is expected to fail.
