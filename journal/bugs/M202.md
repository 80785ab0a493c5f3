# M202: after a power cut, the old primary was named and served

## Found by
An independent tester (a model).

## How it showed
The set-up's role was neither a superuser nor had `REPLICATION`. A failed over to B. Then B and the only node crashed, and A started before B.
The node named A and served its rows for good, and B took no write.

## Cause
Under that set-up a crash closes a primary. The keeper took every closed primary for one that had just been promoted and never written to.
So with no record it named A beside the silent B, and then ignored B's later timeline.

## Fix
Without a believed record, a member is named beside a silent one only if its last recovery ended where its timeline begins, and its log has no admission for that timeline.
A closed primary whose log has one (`Interlock.Lapsed`) counts as one that may have taken writes, unless a believed record says otherwise. A doubted record admits nobody.

The first try dropped the exception for promotions altogether. That left a failover to the operator whenever the lone node started after it.

## Cost
With no believed record, a server that restarts between its promotion and its first write waits for every member, or for `freshet promoted`.

## Test
`TestAnOldPrimaryThatCrashedIsNotTakenForANewOneAfterAPowerCut` failed before.
