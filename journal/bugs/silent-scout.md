# silent-scout: A stalled scout held up a recovery for longer than its patience

## Found by
The simulator: seeds 17012876, 19001190 and 20003098 of `TestRandomFaultsWhileScouting`. Only the last still failed when it was traced.

## How it showed
A scout for a gap never started, while decoding was late for 7 s. The shard recovered only 8 s after decoding had.

## Cause
A node's patience with a scout begins once the stream is current, however long the scout has been silent by then.

## Fix
A keeper whose stream is current gives up a gap's scout that has said nothing for 8 s, and tells the nodes so.
At first it tried again after 0.25 s. The two keepers then never said so at the same time, in 1 seed of 200, so it now waits 4 s.

## Cost
The shard is reloaded, where a scout that needed over 8 s for its backlog might still have saved the entries.

## Test
`TestAScoutThatNeverStartsDoesNotHoldUpARecoveryFromLateDecoding` failed for all 20 seeds before.
