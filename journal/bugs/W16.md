# W16: tokens were lost between services

## Found by
An independent tester (a model).

## How it showed
Behind two middlewares nearly all reads of one's own write were stale, and likewise when a poll overlapped the write. Joined tokens outgrew their limit.

## Cause
The inner middleware began a session of its own, and callers kept only the last response's token.

## Fix
Commit 8e69c2d fixed it. Middlewares nest, a response says which token it replaces, and `Transport`, cookies and the example merge by that. Redis clients have `get_many` and `join`. TB2, TB3 and TB8 are what was left.

## Cost
None measured.

## Test
`TestAWritesTokenSurvivesASecondMiddleware`, which is the tester's failing case, and `TestAPollThatOverlapsAWriteDoesNotLoseItsToken`.
