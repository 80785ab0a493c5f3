# N502: A cached page still silenced another user's `LOST`

## Found by
An independent tester (a model).

## How it showed
Two readers of a row had equal tokens, and a failover lost it. One was told by the handler of a public page. The other got that page from nginx, and then the older row.

## Cause
`Freshet-Token-Replaces` names a token, and not a request. [N410](N410.md)'s fix only took out the note.

## Fix
A response that reports a loss is marked `no-store`, if a cache might have kept it.

## Cost
That one response is not cached.

## Test
`TestNoCacheMayKeepThePageThatReportsALoss`.
