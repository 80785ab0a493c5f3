# N56: one refused name of a table that is cached twice made every write empty the shard

## Found by
An independent tester (a model).

## How it showed
Ten updates emptied the shard ten times.

## Cause
The decoder judged a relation as a whole, and took it for unreadable if any of its names was refused.

## Fix
Each name has its own binding, and a refused one has none. It came with 8e69c2d.

## Cost
None.

## Test
`TestARefusedNameOfATableCostsItsOtherNamesNothing` fails on c2c423e's program.
