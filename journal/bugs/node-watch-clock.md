# A Node.js watch forgot a node's hidden pause

## Found by
A reviewer (a model), from the code.

## How it showed
A node's clock lost time while its wall clock stayed right. The process's first watch took a row that its reads would have doubted.

## Cause
The watches' connections began with no record of the nodes' clocks.

## Fix
They share the readers' record.

## Cost
None.

## Test
"a process's first watch knows of the time that a node has lost ...", in clients/node/test/watch-rules.test.ts.
