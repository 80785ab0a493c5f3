# UH5: a paused keeper ignored what etcd said of a standby that had left

## Found by
An independent tester (a model), who was asked to break the fix of [UG1](UG1.md).

## How it showed
On two nodes, one was paused while an unlisted standby connected and was promoted. The other saw it leave, recorded that, and was killed. The first then served the old primary's rows, also to strict reads, and overwrote the record: 5 of 5.
A keeper that was cut off from the members and the other node did the same.

## Cause
Nodes read etcd's census only when they started, and the first keeper wrote its own over it without looking.

## Fix
The view carries the strangers and the operator's word of etcd's census. A keeper enrols each stranger that it knows nothing of, unless its own word or timeline is another, and then judges it by itself.
That includes a stranger that was still connected when the witness died. It also takes a later word from there, so a pardon reaches it without the other keeper.

No node writes a census that lacks one of the record's strangers, unless it has a later word or another timeline, or has tied that connection. The write depends on the record's revision.
Any keeper's node now writes a census that adds a stranger, since the first keeper may be the one that is away.

The news takes a moment to arrive. A keeper that had lost etcd as well waits for it anyway, since it may have missed a change of members. One that regains most other nodes first need not wait: see [UP1](UP1.md).

## Cost
No format changes. A lone primary now has a record once `freshet promoted` has been run for it. A keeper that starts while etcd holds an outdated stranger may need `freshet promoted`.

## Test
`TestAPausedKeeperLearnsFromEtcdOfAStandbyThatADeadOneSawLeave` failed before, on real processes. `census_record_test.go` has the keeper's rules, and `TestEtcdKeepsAStrangerUntilACensusAccountsForIt` those of the record.
