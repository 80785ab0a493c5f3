# P11: a join while etcd was split stopped reads

## Found by
An independent tester (a model).

## How it showed
17 s of refusals.

## Cause
The new node took slots while the others could not hear of it.

## Fix
In 8e69c2d. It takes no traffic until they have connected to it.

## Cost
A join waits for the split to end.

## Test
`TestANodeTakesNoTrafficWhileTheOthersCannotHearOfIt`. The fix and the test came together in 8e69c2d, and the test was not seen to fail apart from it.
