# TQ3: Restarting a nameless replica in a container stopped the shard

## Found by
An independent tester (a model), who was asked to break the roll of [TL1](TL1.md).

## How it showed
Its WAL receiver had the same PID again, and reads were refused until `freshet promoted`.

## Cause
Receivers were told apart by PID alone. So were connections, whose PIDs a restarted primary can give to other owners.

## Fix
Both are now known by the PID and their server's start time.

## Cost
Reports and etcd's `past/SHARD` carry those times. Records without them are still read.

## Test
`TestAServerThatRestartsMayUseItsProcessIDsAgain` failed before.
