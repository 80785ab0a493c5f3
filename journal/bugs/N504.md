# N504: Cookies did not reach another host, or come back with another site's `POST` (open with no option)

## Found by
An independent tester (a model).

## How it showed
A user wrote at api., and missed the write at www. Another missed it on returning from a payment site.

## Cause
The cookies were for one host, and `SameSite=Lax`. Nothing changed that, and the manual did not say it.

## Fix
`Options.CookieDomain` names the hosts, which no default can know. Over HTTPS, also by `X-Forwarded-Proto`, cookies are `SameSite=None`. Browsers refuse that over plain HTTP.
The tester's script uses plain HTTP and no option, so it still shows both.

## Cost
None.

## Test
`TestCookiesReachADomainsOtherHostsAndComeBackFromOtherSites`. `TestAWriteAtOneHostIsKnownAtAnotherWithNoOption` is expected to fail.
