# C207: `Transport` dropped the token on a redirect within a service

## Found by
An independent tester (a model).

## How it showed
With a balancer as its `Base`, the page after a POST was stale 20 times of 20.

## Cause
It compared the redirect's host with that of the first request as `Base` had sent it, which was an instance's address.

## Fix
It goes by each `Location`. A relative one stays where the last request was, and an absolute one is compared with every name that the first request had. So a balancer may be on either side of `Transport`.

## Cost
None.

## Test
`TestATokenFollowsARedirectOnlyWithinItsService`.
