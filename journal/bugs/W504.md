# W504: A token from a run with no cached write gets `LOST` at a restart (open)

## Found by
An independent tester (a model), on real processes.

## How it shows
A run writes no cached row, and so has no note. A session writes an uncached table, and asks for a token within `BEGIN`. After a restart, that token gets `LOST`, though a node watched.

## Cause
Another history leaves the same. The session wrote a cached row just before the stop, and a copy from before the run was restored, and passed the token out of the nodes' reach.

## What was tried
To keep the token would hide that loss. Such a call cannot make the note either, as it [may take no transaction id](../recorded-tokens.md#who-gets-none).

A cursor that made the record at the transaction's commit did mend the tester's script. But it held a snapshot while the connection idled, and was undone: see [W601](W601.md).

## Test
`TestAWritersTokenFromARunWithNoNoteOutlastsARestart` is expected to fail.
