# C213: A request's own token followed a redirect to another host

## Found by
An independent tester (a model).

## How it showed
A gateway copied its caller's headers, and the host of a redirect got the token, with its key.

## Cause
Package http copies headers to each redirect. `Transport` added no token there, but removed none.

## Fix
It removes the header, with or without a session. So does the browser script, which also used to overwrite such a token at its own origin.

## Cost
None.

## Test
`TestATokenFollowsARedirectOnlyWithinItsService` and `TestTheExampleTreatsARequestsOwnTokenAsTheSessions`.
