# changing-probe: A probe that met a promotion gave up its connection

## Found by
The logs of a run at the real size.

## How it showed
Both keepers' probes of a replica failed with "the member changed during the probe" as it was promoted. They logged in again beside 80 writers, and had no answer for 2.8 s. The shard was refused for 2.5 s.

## Cause
Every failure closed the session, although this one leaves it sound.

## Fix
The session stays. The keeper still counts the probe as failed, and its locks as broken.

## What that broke
An independent tester (a model) found two places where a keeper counted on a new connection after each failure. Both were found by reading, and no wrong row was shown. Neither was released.

- **A server's first answer dates its address,** and can stand for the dial that [a naming needs](left-standby.md). A first probe that met a promotion left its connection to the next, which then vouched for an address that might have moved. Only a session that has answered before now stays.
- **Under `interlock: off`, a failure gave an unconfirmed address another 5 s.** This one no longer does.

The session's other state is safe to keep: its basis is dropped before each full reading, and a lapse of the quorum waits for a sample that succeeds.

## Test
`TestAMemberThatChangesUnderAProbeKeepsItsSession` and `TestOnlyAFailureThatEndsTheSessionRenewsAnUnconfirmedAddress` failed without those two rules.
