# W14: seven safety rules had no test, and the bench could pass twice the origin limit

## Found by
A review (a model).

## How it showed
With all seven rules removed, every test passed. The bench counted origin reads by calendar seconds.

## Cause
The rules were added without tests.

## Fix
8e69c2d added the tests below, and has the bench use a sliding second (`TestTwiceTheLimitAcrossTheTurnOfASecondIsAViolation`).

## Cost
None.

## Test
Each rule was taken out by itself, and its test failed.

| Rule | Test |
| --- | --- |
| A shared get advances its followers' sessions | `TestASharedGetAdvancesEverySession` |
| A fill's upper bound counts the receive position | `TestAReplicasUpperBoundCoversTheRecordThatItMayBeReplaying` |
| A primary's proof is capped by its probe | `TestAPrimarysStreamIsNoFresherThanItsLastProbe` |
| The allowance for clock drift | `TestAProofIsNoNewerOnAClockThatRunsFast` |
| A scout waits until its tables were described | `TestAScoutPassesNoWriteToATablesEarlierFile` |
| `freshet:` in `synchronous_standby_names` | `TestAStreamCannotBecomeASynchronousReplica` |
| No token on a 1xx reply | `TestAnInformationalReplyCarriesNoToken` |
