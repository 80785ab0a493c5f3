# Y305: under Helm, a `where` could not have a text of several words

## Found by
An independent tester (a model).

## How it showed
New pods rejected `in progress`, and asked for the quotes that the values had. `doctor --plan` printed no file beside an index with the text `> 5 km`.

## Cause
[F140](F140.md)'s fix asked for quotes on all but one word, or for a tag. Helm drops both, and the plan wrote no tag.

## Fix
Ordinary words need no quotes again. `{text: ...}` takes the tag's place, and the plan writes it.

To have the chart quote everything would have turned `not null` into a text.

## Cost
`requested/riding` is taken as one text.

## Test
`TestAWhereThatCouldMeanSomethingElseIsRejected` and `TestAPrintedWhereIsReadBackWhateverItsTexts`.
