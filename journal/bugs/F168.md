# F168: The sandbox misread three kinds of file

## Found by
An independent tester (a model), on real processes.

## How it showed
Tables with `Routing:` got modulo routing, with no word. A schema that came through a pipe ran as empty. A dump in the custom format gave "the schema failed (exit status 1):" and nothing more.

## Cause
`parseTableSettings` passed over every other key. `LoadApplication` drained the pipe before psql opened it. psql names the custom format on its standard output, which was dropped.

## Fix
A key that no node's file may have is an error. A schema that psql could not open again is kept, and given to it as its input on each shard. An ordinary file is still passed by name, so that `\ir` works. The error has both of psql's outputs, without the results of queries.

## Cost
None.

## Test
`TestEveryShardGetsASchemaThatCameThroughAPipe`, and two cases of `TestAnApplicationsMistakesAreNamed`.
