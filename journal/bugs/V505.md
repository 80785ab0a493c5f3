# V505: An ancestor's partition key ran as the reader

## Found by
An independent tester (a model).

## How it showed
An owner attached its cached table to a parent whose key called its function. That ran as the nodes' role, and since [V303](V303.md) as a superuser in a read-only `freshet.digests`.

## Cause
The [check](owners-code.md) looked only at the table and below it. The planner also builds a partition's bounds from its ancestors' keys.

## Fix
Those keys count, so the attach fails. Ancestors are found whatever the snapshot. Where no event trigger vets them, their owners must be trusted too.

## Cost
One more query after each `ALTER TABLE`.

## Test
`TestNoCachedTableGetsAnAncestorWhoseKeyHasCode` and `TestAnAncestorsOwnerWhomNothingVetsMustBeTrusted` failed before. `TestAnAncestorsKeyDoesNotRunAsAMover` passed when it was first tried.
