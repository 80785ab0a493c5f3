# TL2: a replica that was out of service and behind blocked every move

## Found by
An independent tester (a model), who was asked to break the fix of [TJ2](TJ2.md).

## How it showed
With `freshet.in_service` set, `take` and `release` failed after 10 s, with a hint to set it.

## Cause
The wait still counted every connected standby, named or not.

## Fix
With names, only the named ones count. The tester's case passes.

## Cost
A mover who leaves a promotable standby out of the names no longer waits for it, even while it is connected.

## Test
`TestAMoveDoesNotWaitForAStandbyThatIsNotInService`.
