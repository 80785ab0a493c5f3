# L303: No LOST after an older copy was upgraded

## Found by
An independent tester (a model), on real processes.

## How it showed
A backup was upgraded with `pg_upgrade`, and took the shard's place. A session that had written after the backup got the older row.

## Cause
An upgrade counted as whole if its log began a segment past the old one's end. `pg_upgrade` itself writes several.

## Fix
`pg_upgrade` freezes `template0` at the old cluster's next transaction id. If the nodes saw the old primary end a later one, the new cluster is no upgrade of it, and all its tokens are lost.

## Cost
For a token with no record, a copy is still missed if it has used as many ids by itself, or if no node saw the write.

## Test
`TestAnUpgradeOfAnOlderCopyIsReported` fails without the fix. `TestAnUpgradeOfAnOlderCopyIsReportedThoughNoNodeRan` shows that a recorded token needs no node.
