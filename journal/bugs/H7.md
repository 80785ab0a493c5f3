# H7: the set-up stopped a subscriber of all tables

## Found by
An independent tester (a model).

## How it showed
The subscription stopped for good at `freshet.shard`, which the subscriber lacked.

## Cause
A publication of all tables also carries those that the set-up makes.

## Fix
The set-up refuses until it is told that the subscribers are ready. `freshet setup --subscriber` prints what they need.

## Cost
One more step for such a store.

## Test
`TestASubscriberOfAllTablesGoesOn`. It came with the fix, and was not run against the code before it.
