# F140: a negation in `where` was read as its opposite

## Found by
An independent tester (a model).

## How it showed
With `status: != cancelled`, a list had only the cancelled trips. `status: requested, riding` gave an empty one. Both passed `--check`.

## Cause
YAML takes `!=` for a tag, which was ignored, and any other words for one text.

## Fix
The whole file may have no tag but those of YAML's own types. The parser leaves no trace of a lone `!`, so that is looked for in the text.
A value of `where` without quotes must be one word, and not a usual name for a test. In quotes it may not begin as a comparison does, since people add quotes to get past YAML. `!!str` marks any text as meant.

## Cost
A file with a text of several words and no quotes needs them now.

## Test
`TestAWhereThatCouldMeanSomethingElseIsRejected`.
