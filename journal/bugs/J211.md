# J211: A primary's crash under Patroni empties a quorum shard

## Found by
An independent tester (a model), on real processes.

## How it showed
Patroni restarted a crashed primary as a standby, and promoted it. None of 300 untouched rows was a hit afterwards. No answer was wrong.

## Cause
A primary that is promoted again keeps its entries if a replica that had all of the old log follows it. The keeper noted what each replica had at the primary's first answer, and only for verified ones.
A replica that had already shown the new timeline was no longer verified, and so counted as having nothing. With the manual's short retry interval, both replicas often beat the keeper's new connection.
A build that printed the ledger showed that under real Patroni.

## Fix
A replica's position is noted when it first shows another history. It must still be verified against the new run.

## Cost
None. Entries still go if no replica had all that the primary was last seen to have flushed, or none follows within 1.5 s. Both look like a restore.

## Test
`TestAPrimaryThatIsPromotedAgainKeepsItsEntriesIfItsFollowersAnswerFirst` failed before. `TestRowsOutliveACrashOfAPrimaryThatIsPromotedAgain` runs it on PostgreSQL.
