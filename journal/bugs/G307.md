# G307: A reload ends while nodes still return a removed column (open)

## Found by
An independent tester (a model), on real processes.

## How it showed
For 20 to 110 ms after `freshet reload` had ended, plain reads had a column that the file no longer listed. With a distant database, a changed `relation` gave the old one's rows for 0.9 s.

## Cause
The reload waits until every node has the new settings. Entries go only when a keeper's new catalog arrives.

## What was tried
No change yet. To drop the entries with the settings is not enough, since a keeper that has yet to follow would fill them again. A catalog must say which settings it is for, or the reload needs a second round.

## Test
`TestAColumnIsGoneWhenItsReloadEnds`, which is expected to fail.
