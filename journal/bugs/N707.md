# N707: A new primary's quorum vouched for a row that only the old one had

## Found by
An independent tester (a model).

## How it showed
Sessions queried a row that the quorum lacked, and waited for it. The primary died, and a pooler led to its successor within their 2 s. Nine of ten got the discarded row, and then the older one with no error.

## Cause
[N508](N508.md)'s wait took any answer to a question that began late enough.

## Fix
The answer names its run, as that about a flush does. Another run's counts as none, so a strict read must give the same row.

## Cost
A query that overlaps a quorum's restart or failover can be refused.

## Test
`TestASuccessorsQuorumDoesNotVouchForAQueryOfTheOldPrimary` fails without the fix.
