# R401: The manual's change of the nodes' role refused every read

## Found by
An independent tester (a model), on real processes.

## How it showed
After the reload of step 1, every read was refused until the set-up of step 2. If the role did not exist yet, the reload advised a promotion.

## Cause
The fix of [P206](P206.md) made the set-up necessary before a login is used, and the manual kept the other order. A reload took a refused login for a server that does not answer.

## Fix
The manual has the set-up first. A change that replaces all of a shard's URLs is refused if a member refuses the new login, and the error names the fix.

## Cost
Such a reload takes up to 1 s more for each shard that does not answer.

## Test
`TestAChangeMayNotGiveAShardALoginThatItRefuses`, which failed before.
