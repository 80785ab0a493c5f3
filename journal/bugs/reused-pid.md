# reused-pid: Lingering connections were told by process id alone

## Found by
A review (a model). It was reproduced in the ledger, and not on a real store.

## How it showed
After a replica restarted and its receiver got the same id, its lingering connection voided the quorum. After a primary restarted, a live connection with an ended one's id was ignored, so a borrowed name went unnoticed.

## Cause
In a container, each run of a server gives out the same ids.

## Fix
Both ends of a link are named by their id and their server's start.

## Cost
None.

## Test
`TestALingeringConnectionIsToldByItsServersRuns` failed before.
