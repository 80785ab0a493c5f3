# F140: a negation in `where` was read as its opposite

## Found by
An independent tester (a model).

## How it showed
With `status: != cancelled`, a list had only the cancelled trips. `status: requested, riding` gave an empty one. Both passed `--check`.

## Cause
YAML takes `!=` for a tag, which was ignored, and any other words for one text.

## Fix
The whole file may have no tag but those of YAML's own types. The parser leaves no trace of a lone `!`, so that is looked for in the text.
A value of `where` without quotes may have no sign or word of a test. In quotes it may not begin as a comparison does, since people add quotes to get past YAML. `{text: ...}` marks any text as meant. The first rule was [too strict](Y305.md).

Helm drops the tag before the chart sees its values, so `!= cancelled` and `cancelled` look the same there. The chart therefore refuses a `where` that Helm has parsed. It takes one text, and puts that in the file unread.

## Cost
A file with a text such as `not started` and no quotes needs them now. Under Helm, each `where` needs quotes as a whole.

## Test
`TestAWhereThatCouldMeanSomethingElseIsRejected`, `TestANegationInTheValuesIsNotRenderedAsItsOpposite` and `TestTheNodesReadAWhereAsItWasWritten`.
