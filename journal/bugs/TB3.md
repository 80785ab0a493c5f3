# TB3: a session that outgrew its token got status 400 for ever

## Found by
An independent tester (a model).

## How it showed
After 80 overlapping requests, or 1,000 in turn by a caller that kept an empty token in its list.

## Cause
Callers only joined tokens, and the 400 did not tell them to drop any. The digest was of the token without its empty parts.

## Fix
The middleware shortens a long token, takes the digest of the bytes as sent, and puts it on the 400 too. The example keeps its token under 2 KB.

## Cost
None.

## Test
`TestManyOverlappingRequestsLeaveAShortToken` and `TestACallerThatOnlyJoinsTokensIsAlwaysToldToDropThem`, which both failed before.
