# changing-probe: A probe that met a promotion gave up its connection

## Found by
The logs of a run at the real size.

## How it showed
Both keepers' probes of a replica failed with "the member changed during the probe" as it was promoted. They logged in again beside 80 writers, and had no answer for 2.8 s. The shard was refused for 2.5 s.

## Cause
Every failure closed the session, although this one leaves it sound.

## Fix
The session stays. The keeper still counts the probe as failed, and its locks as broken.

## Test
`TestAMemberThatChangesUnderAProbeKeepsItsSession`.
