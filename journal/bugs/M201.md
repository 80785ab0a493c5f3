# M201: a former primary's restart ended a record's doubt

## Found by
An independent tester (a model).

## How it showed
etcd was restored while no node ran. A former primary, which had crashed, started before the true one. It was named within 2 s, and its old rows were served.

## Cause, fix and cost
As for [M202](M202.md), with a doubted record in place of none.

## Test
`TestAPrimaryThatACrashHasClosedEndsNoDoubt` failed before.
