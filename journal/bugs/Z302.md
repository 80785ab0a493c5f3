# Z302: a lone `url` had no fills after a failover without etcd

## Found by
An independent tester (a model), who set out to break the fix of [D204](D204.md).

## How it showed
A lone `url` failed over while etcd was down. Every read was refused, even after `freshet.admit()`.

## Cause
That fix let a lock count only on the history that the record names, and the record could not change.

## Fix
It also counts on a successor that takes writes. Under the interlock, that is the same server, or the operator has seen to it that the old one has stopped.

## Cost
Under `interlock: off` it may be neither. There the record no longer stands in for new connections, so fills stop while those fail.

## Test
`TestALoneMembersSuccessorThatIsAdmittedByHandNeedsNoEtcd` failed before.
