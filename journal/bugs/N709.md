# N709: A cached page gave an empty session a stranger's past

## Found by
An independent tester (a model).

## How it showed
A user's token had shed a write. It then fetched a public page from nginx, and `rollout` sent its next query to a late replica. Ten of ten missed their write.

## Cause
Every empty token has one hash, so the caller took that response's notes for its own. Their salt says that they tell of all the session's reads.

## Fix
No response that a shared cache may keep brings a new salt. One that asks to be kept, or whose request had no token header, leaves it out. Any other `GET` with no `Cache-Control` is marked `private`.
To leave it out of those too would keep a session that only reads on the primary for good.

**A wrong guess** (W705, found by an independent tester, a model): only a bare `no-cache` was taken not to ask for that. With `max-age=0` or `no-cache, must-revalidate`, sessions never left the primary.

## Cost
Under `rollout`, a session that fetches only public pages stays on the primary, and a session's first response can be `private`.

## Test
`TestNoResponseThatACacheMayKeepMakesAPastKnown` fails without the fix.
