# F167: `data_dir: off` saved rows in a folder named `off`

## Found by
An independent tester (a model), on real processes.

## How it showed
`off`, `false`, `~/rows` and `$STATE_DIRECTORY` passed `freshet node --check`, and the node saved its rows in a folder of that very name, beside its file.

## Cause
Any text was taken for a relative path, and the node creates what is missing. `local` had the same flaw.

## Fix
Both settings reject a word that reads as a switch, a leading `~`, and a `$` that is no `${NAME}`. The first two are also rejected in a variable's value.

To let `off` mean none was rejected: there is one way to say that already, and `on` would still need an error.

## Cost
A file that has such a path no longer starts a node. A folder that is really named so is written `./off`, and a path with a `$` comes from a variable.

## Test
`TestAPathThatWasMeantAsSomethingElseIsAMistake`.
