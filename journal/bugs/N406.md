# N406: `rollout` could not ask a primary with the application's role

## Found by
An independent tester (a model), and a model that was listing the callers of each definer.

## How it showed
A role of `rollout`'s `Primaries` that was neither the nodes' nor a superuser got "permission denied for function not_committing".

## Cause
[F134](F134.md)'s fix left the definers that show statistics only to the nodes' role. The tests of `rollout` connect as a superuser.

## Fix
Every role may call that function again.

## Cost
Any role learns which sessions are idle or waiting.

## Test
`TestAnyRoleMayAskWhichSessionsAreNotCommitting` failed before.
