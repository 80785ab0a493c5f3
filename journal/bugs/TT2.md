# TT2: after a restore onto another member, a switchover back passed for the return of the discarded log

## Found by
An independent tester (a model), who was asked to break the fix of [returned-log](returned-log.md).

## How it showed
As in [TT1](TT1.md). No release had it.

## Cause
A run at the discarded log's address, up to 16 MB past its end, was taken for that server's restart. That also matched its promotion after it had been rebuilt.

## Fix
That rule now holds only for a restart. A promotion is a plain failover unless it is at the discarded log's very end, and the last run cannot have stopped there.

## Cost
None.

## Test
The same test as TT1's. The tester's script holds in its three modes.
