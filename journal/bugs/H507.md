# H507: In a Turkish locale, a token waited for too few replicas

## Found by
An independent tester (a model), on real processes.

## How it showed
Under `FIRST 2 (...)`, a commit whose wait was cancelled got a token once one replica had it. A failover to the other lost the write.

## Cause
`lower('FIRST')` has no dot there, so the list was read as a plain one. Members' names and the token's query were folded the same way.

## Fix
All of these fold with `COLLATE "C"`.

## Cost
None.

## Test
`TestTheListOfStandbysIsReadAlikeInEveryLocale` fails without the fix.
