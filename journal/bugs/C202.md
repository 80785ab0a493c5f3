# C202: `rollout` answered from another store

## Found by
An independent tester (a model).

## How it showed
A service nested the middlewares of two stores. At a share of 1, one store's `Rollout` gave the other's rows, and its shadow reads had counted nothing wrong.

## Cause
It read through the client that had made the session, and compared through its own.

## Fix
`Session.On` gives the same session for another client, and `rollout` reads through that. Nested middlewares use it too. They used to copy the token, so the outer session missed the inner one's writes.

## Cost
Two small allocations for a read whose session is another client's.

## Test
`TestARolloutReadsItsOwnStoreWhicheverClientMadeTheSession` and `TestNestedMiddlewaresOfTwoStoresHaveOneSession`.
With the fix taken out, `TestSessionsKeepTheirPromisesThroughARandomRamp` also failed, for 104 sessions.
