# H607: A new keeper beside a cut primary made a quorum's failover give `LOST`

## Found by
An independent tester (a model), on real processes.

## How it showed
A primary lost its replicas, and their connections lingered. A node restarted. At the failover, readers of unchanged rows got `LOST`.

## Cause
A keeper that never saw those connections alive [takes them for borrowers](lingering-name.md), and reported that the run had no quorum. No position past the fork was then excused.

## Fix
Connections that acknowledge nothing while log waits, and have acknowledged nothing that members lack, no longer count against the run. They still void the quorum's proofs.

A true borrower could resume between the last probe and the primary's death. Readers are served nothing on its word, and a writer's token shows for itself that it was confirmed. That leaves a Go client's with no record, as when a borrower first connects in that time.
If the primary was idle when the keeper started, the alarm stays, as part of [false-lost](false-lost.md).

## Cost
None.

## Test
`TestConnectionsThatAcknowledgeNothingLeaveAFailoverExcused` fails without the fix.
