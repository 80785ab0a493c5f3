# W504: A token from a run with no cached write gets `LOST` at a restart (open if its transaction does not commit)

## Found by
An independent tester (a model), on real processes.

## How it shows
A run writes no cached row, and so has no note. A session writes an uncached table, and asks for a token within `BEGIN`. After a restart, that token gets `LOST`, though a node watched.

## Cause
Another history leaves the same. The session wrote a cached row just before the stop, and a copy from before the run was restored, and passed the token out of the nodes' reach.

## Fix
To keep the token would hide that loss, and the call [may take no transaction id](../recorded-tokens.md#who-gets-none). So it now leaves a cursor, which records the run's reach when its transaction commits.
That also carries such tokens through a crash or a failover that no node watched ([U302](U302.md)). The tester's script holds.

It is still open for a transaction that is rolled back, read-only or still open at the stop. So it is where `max_prepared_transactions` is set, since the cursor would fail `PREPARE TRANSACTION`.

## Cost
That commit takes a transaction id and a local flush, which was not timed.

## Test
`TestATokenWithinBeginIsVouchedForOnceThatCommits` fails without the fix. `TestAWritersTokenFromARunWithNoNoteOutlastsARestart` is expected to fail.
