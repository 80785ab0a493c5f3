# R701: `COMMENT ON TABLE` gave every session `LOST`

## Found by
An independent tester (a model), on real processes. It was never released.

## How it showed
A cached table got a comment. At the next change of the catalog, all earlier tokens of the shard got `LOST`.

## Cause
The event trigger took each command on a table, other than an `ALTER`, for its creation. It fires for comments too, since [V406](V406.md).

## Fix
Only a command that creates counts.

## Cost
None.

## Test
`TestACommandThatMakesNoTableIsNoRestore` fails without the fix.
