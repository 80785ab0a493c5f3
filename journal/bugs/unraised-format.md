# unraised-format: Two releases judged shared memory by different rules, under one format

## Found by
A model, by reading.

## How it showed
No wrong answer was seen. Release 0.5 changed two rules of `board.Hit`, and a local reader of 0.4 still got a 0.5 node's memory. It took a query's witness for a read's part, and so left that part out of its token.

## Cause
A test held `mapping.Format` against the memory's layout, but nothing held it against the rules.

## Fix
The format is 2. A test compares the code that the board, the entries' reader and the messages reach, in any package, with the last release's. If any differs, the format must too.

A recorded hash would have to be renewed at each change within a release, and once more at its end. The outcomes of a fixed set of reads would miss a rule that none of them meets. To follow names without their types reached most of package `token`.

## Cost
Readers of 0.5 use the socket until they are upgraded, since a node cannot tell them from those of 0.4. A rename in that code also asks for a new format.

## Test
`TestTheFormatRisesWithTheRulesOfAHit` failed with format 1. `TestAChangeOfTheRulesBetweenTwoReleasesIsNoticed` has this very change.
