# seized-back: A later seizure hid an earlier one

## Found by
A lead from reading the code, which a test on real processes confirmed.

## How it showed
A seizure left a session's write behind. The write's shard later seized the bucket back, with the rows that lacked it. The session got the older row with no `LOST`.

## Cause
Nodes judged by a bucket's last seizure alone, and a shard's own seizure loses none of its writes.

## Fix
A shard's tokens are judged by the last seizure that was another's. The record of owners keeps that one too.

## Cost
A shard that kept its rows through another's mistaken seizure, and then seizes the bucket back, now also has its earlier tokens reported. Its records are the same as those of one that was given the other's rows.
One more field for such a bucket in etcd, which def741c ignores.

## Test
`TestASeizureIsReportedAfterItsVictimHasSeizedTheBucketBack` fails without the fix.
