# Y414: A caller without cookies got no token for its write

## Found by
An independent tester (a model).

## How it showed
It sent no `Freshet-Token`, and wrote on 20 shards.

## Cause
`CookieMiddleware` took any such request for a browser's, and left a long token out of the header.

## Fix
It does so only for a caller that has sent its cookies back, or has a browser's agent.

## Cost
None.

## Test
`TestACallerThatMayKeepNoCookiesGetsALongTokenInItsHeader`.
