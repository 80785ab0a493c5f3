# TD6: An old leader that came back after its mark read stale

## Found by
An independent tester (a model), attacking the fix of [N22](N22.md).

## How it showed
As in N22, but the operator had marked the frozen leader out. The keepers saw it commit, and went on.

## Cause
A mark disowned any member whose last answer was a primary's, and the primary of an earlier timeline was always excused.

## Fix
A mark disowns only a primary that is answering. Any other stops proofs once it is seen to commit while it can acknowledge, until it is a replica, has been silent for 10 s, or `freshet promoted` names the primary.

## Cost
An old primary that is marked out, and restarts as a primary, stops reads at its first commit. A commit before its first answer is not noticed.

## Test
`TestAPrimaryThatWasSilentAtItsMarkStopsProofsWhileItTakesWrites`. The tester's script showed the bug before, and holds now.
