# N504: Cookies did not reach another host, or come back with another site's `POST` (open for losses, and for other domains)

## Found by
An independent tester (a model).

## How it showed
A user wrote at api., and missed the write at www. Another missed it on returning from a payment site.

## Cause
The cookies were for one host, and `SameSite=Lax`. Nothing changed that, and the manual did not say it.

## Fix
`Options.CookieDomain` names the hosts, which no default can know. Over HTTPS, also by `X-Forwarded-Proto`, cookies are `SameSite=None`. Browsers refuse that over plain HTTP.

The defaults need no position, since a strict read reflects any write. A response with a new position sets a random value for the whole domain, and each other host reads strictly on first seeing it.
So does a request from another site that brings no cookies.

**A wrong guess** (Y602, found by an independent tester, a model): that cookie lasted 3 s, which is enough for Freshet. Under `rollout` a read after 4 s went to a late replica. It now lasts an hour.

## Still open
- Another host cannot report a loss without the position. To give it to the whole domain by default would hand it to hosts that are not the application's. The writer's own host still reports it.
- No cookie crosses to another domain, and none can be set for a domain that a proxy hides, if there is no `Origin` or `Referer` either.
  A user who has just written elsewhere then sends the same bytes as one who has not. Only strict reads for everyone would serve both, and on a lone primary each of those is a query.

## Cost
Those sessions read strictly for about 3 s, and under `rollout` need the primary for `MaxLag`. A response with a new position has up to three more cookies.
If `Host` is a proxy's address, the writer's own host reads strictly too, for a browser's first 5 s.

## Test
`TestADomainsOtherHostsReadStrictlyAfterAWriteAndGetNoPosition`, `TestAnotherHostHearsOfAWriteOnceHoweverLate`, `TestAnotherSitesRequestWithNoCookiesReadsStrictly` and `TestCookiesReachADomainsOtherHostsAndComeBackFromOtherSites`.
`TestAWriteAtOneHostIsKnownAtAnotherWithNoOption` is expected to fail.
