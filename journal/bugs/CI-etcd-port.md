# CI-etcd-port: a test's etcd could not start again on its own port

## Found by
A run of the end-to-end tests on a crowded machine.

## How it showed
`TestAPowerCutAfterAChownNeedsNoNode` failed with `address already in use`, at a load average of about 50.

## Cause
The test's process runs etcd, and forks other tests' servers. A child holds a copy of each listener until it runs its program. Our own listeners are shut down for that reason, but etcd makes its own. That is inferred: the holder was not seen.

## Fix
Closing the server waits until both its ports are free.

## Cost
None.

## Test
`TestAClosedServersPortIsFreeThoughAChildHeldACopy`, which holds such a copy itself.
