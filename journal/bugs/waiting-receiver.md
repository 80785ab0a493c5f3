# waiting-receiver: replay from an archive went unnoticed while the receiver lived

## Found by
A reading of PostgreSQL's sources (a model).

## How it showed
After its upstream's promotion, a cascaded replica replayed from its archive while its receiver waited at the end of the old timeline. Its fills were not marked as
[archived](archived-commit.md), so a session could have seen a commit that no proof covered, and then gone back. No wrong answer was produced.

## Cause
Fills and probes took a live receiver to mean that nothing comes from the archive. Since 16.11, 17.7 and 18.1, PostgreSQL keeps one that is waiting.

## Fix
Replay that is past the receive position counts as the archive's too. A timeline begins with a record that is no commit, so the positions part before any commit shows.

That leaves a receiver which got part of a record past the fork. Until replay passes that part the positions tell nothing, but the replica's probes should fail meanwhile, since `IDENTIFY_SYSTEM` gives less than it holds. This was only reasoned.

## Cost
Two more positions in a fill's last statement, on a replica that has a `restore_command`.

## Test
`TestAFillTellsOfAnArchiveThatIsReplayedBesideALiveReceiver` and `TestAProbeSeesReplayRestInAnArchiveBesideALiveReceiver` failed before.
