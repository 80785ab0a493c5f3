# TY2: nothing said that etcd was out of space

## Found by
An independent tester (a model).

## How it showed
Under etcd's NOSPACE alarm, a dead node stayed listed. `status` blamed the peer port, `doctor` found nothing, and `FreshetEtcdUnreachable` never fired.

## Cause
A full etcd answers reads and renews leases. Most rounds of upkeep write nothing, so they counted as success.

## Fix
Nodes and `doctor` ask etcd for its alarms. `status` and `doctor` name the commands that end this one, and `freshet_etcd_connected` is 0 throughout.
What a node does is unchanged. For its log, see [UL3](UL3.md).

## Cost
One request to etcd from each node every 5 s.

## Test
`TestAFullEtcdIsReportedUntilItsAlarmEnds`, which fails without the check, and `TestAFullEtcdIsNamedAndThePeerPortIsNotBlamed`.
