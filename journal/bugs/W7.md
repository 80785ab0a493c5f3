# W7: etcd granted a longer lease than was asked for, so a change of members did not wait for a cut-off node

## Found by
A review (a model).

## How it showed
With an election timeout of 5 s, a second mark was accepted while a node kept the old members.

## Cause
A node with a liveness key was taken to have the latest records, since the key should have lapsed within 2 s.

## Fix
Each node says in its key which changes it follows, and nothing rests on the lease's length. A node that misses a change also stops: see [N40](N40.md).

## Cost
A write to etcd by each node for each change of members.

## Test
`TestALongLeaseLetsNoChangePastANodeThatIsCutOff`. It was fixed in 8e69c2d; the test was not seen to fail.
