# Y403: A query hid that one table was restored

## Found by
An independent tester (a model).

## How it showed
A writer got the older row with no error, while a node answered its token with `LOST`.

## Cause
[N405](N405.md)'s fix let a primary vouch for a part unless schema `freshet` was new.

## Fix
A primary cannot know of every kind of loss. So while a token has a write, or a change seen in Freshet, each query also waits for the nodes' verdict. If they give none, it answers.
The positions of queries go to the nodes once any cached table is a new one.

## Cost
A strict read for each such query. That takes up to 0.25 s while nodes refuse.

## Test
`TestAQueryDoesNotHideALossThatOnlyTheNodesKnowOf`.
