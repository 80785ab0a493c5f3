# TM1: writes to a partition that moved between two cached tables were missed

## Found by
An independent tester (a model).

## How it showed
A partition was detached from one cached table and attached to another, while the primary's keeper was paused for 0.4 s. Nodes then turned to that keeper, and gave the new table's old rows, to strict reads too.

## Cause
The stream filed the writes under the old table, by its old catalog. It guesses that a relation is a new partition only if that catalog has it in no table.
The keeper doubted its log only for tables that had lost entries, and a table that gains a partition loses none.

## Fix
The log is also doubted for a table that has gained a relation which the earlier catalog had elsewhere. That covers a cached plain table that becomes a partition too.

## Cost
Such an attachment drops the new table's entries on that shard, not only its absences.

## Test
`TestWritesToAPartitionThatCameFromAnotherCachedTableAreDoubted`, which failed before. The tester's script gave 8 stale rows of 8, and now gives none.
