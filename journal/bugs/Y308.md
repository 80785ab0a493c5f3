# Y308: With no session, a second redirect dropped the token

## Found by
An independent tester (a model).

## How it showed
A write's redirect led to one from outside the middleware, and the page was stale.

## Cause
Each hop began from the last response alone.

## Fix
The hops share one session.

## Cost
None.

## Test
`TestATokenFollowsARedirectOnlyWithinItsService`.
