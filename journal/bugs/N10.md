# N10: on PostgreSQL 16.3, a write that was open during a restart of the nodes was missed

## Found by
An independent tester (a model).

## How it showed
82 to 84 of 90 reads gave the old row, and `doctor` found no fault.

## Cause
By the tester's account, which was not traced, a new slot of those releases can start inside an open transaction, and omit its earlier changes. W1 names faults of later minor releases.

## Fix
Nodes and `doctor` refuse releases before 16.10 and 17.6, and name the one to install. It came with 8e69c2d.

## Cost
Such a server must be updated first, as the changelog says.

## Test
`TestReleasesThatLoseChangesAreRefusedByName` checks the rule, which c2c423e lacks. It runs no old server. The tester's script, on a real 16.3, now gets the refusal.
