# scout-patience: A node waits 8 s for a scout that says nothing (open)

## Found by
The simulator: seed 20008357 of `TestRandomFaultsBesideAMemberThatStaysDead` at e1e8f7cc, and 20005589 of `TestRandomFaultsWhileScouting` at cce80594.

## How it shows
A lone node had no fresh horizon 10 s after the last fault. Its reads were answered by fills meanwhile, and none was wrong.

## Cause
In both, a new stream was current only 2.3 s after the last fault, and began past the node's position. The node then waits up to 8 s for a scout to name the keys of the gap.
In the first seed that scout never started, as the model lets a slow one take up to 20 s for a step. In the second it did not close the gap either, and its state was not examined. [A keeper gives up such a scout](silent-scout.md) after as long.

Seed 30000046 of the first test is the same, at f5228dbe. The stream's source is lost for good, and a new stream and a scout are opened 2 s after the last fault. The scout starts, and the model then holds back its first read for over 7 s.

## Why it is open
Until it ends, a scout that hangs looks like one that is slow. A shorter wait would pass both seeds, and drop a shard's entries whenever its scout needs longer. A refill takes 15 s or more, so that was not done.

## Test
`TestAShardRecoversInTimeFromAFrozenSourceAndASilentScout` is expected to fail.
