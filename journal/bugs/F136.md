# F136: A table's owner ran code as the set-up's role

## Found by
An independent tester (a model), on real processes.

## How it showed
The owner attached a partition whose index condition called its function, which ran as the superuser.

## Cause
The event trigger planned a query on the owner's table. So did the set-up, `freshet.confine()` and a superuser's move.

## Fix
All of those read the table as its owner: see [migrations](../migrations.md). An enum is no longer cast to text, since its owner can replace that cast, and so change the bucket too.

A tester found two faults in the first fix. A scan with a parallel plan failed (V301). And five commands that had worked were refused (V303), of which two are mended: beside an event trigger that forbids drops, and in a schema that the owner may not use.

## Cost
The other three stay, and each error names its remedy. The set-up's role needs the `SET` option on the owner, a transaction that may write, and a table without forced row security. To read directly in those cases would let an owner choose to be read so.

## Test
`TestAnOwnersCodeRunsOnlyAsTheOwner`, `TestAnOwnersCodeCannotTakeTheSessionsRole`, `TestAnOwnersTableCanBeScannedInParallel` and `TestAPartitionGetsItsIdentityWhateverItsOwnerMayNotDo`.
