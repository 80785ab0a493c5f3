# UA3: a late reply from the primary made a stranger of a replica that reconnected

## Found by
An independent tester (a model), who was asked to break the rule of [TL1](TL1.md).

## How it showed
The primary's replies were held for 0.8 s while a replica with its member's name and slot reconnected. That replica's next restart stopped all reads until `freshet promoted`.

## Cause
A probe repeats its list of standbys for 50 ms, and counted those from the reply. After a late one, an old list passed for new. The connection then seemed younger than the receiver that had made it.

## Fix
The list is dated by its question.

## Cost
None.

## Test
`TestAListOfStandbysIsAsOldAsItsQuestion` failed before.
