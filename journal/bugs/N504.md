# N504: Cookies did not reach another host, or come back with another site's `POST` (an assumption remains)

## Found by
An independent tester (a model).

## How it showed
A user wrote at api., and missed the write at www. Another missed it on returning from a payment site.

## Cause
The cookies were for one host, and `SameSite=Lax`. Nothing changed that, and the manual did not say it.

## Fix
`Options.CookieDomain` names the hosts, which no default can know. Over HTTPS, also by `X-Forwarded-Proto`, cookies are `SameSite=None`. Browsers refuse that over plain HTTP.

The defaults need no position, since a strict read reflects any write. A response with a new position sets a random value for the whole domain, and each other host reads strictly on first seeing it.
So does a request that [does not show that its cookies come](F148.md).

**A wrong guess** (Y602, found by an independent tester, a model): that cookie lasted 3 s, which is enough for Freshet. Under `rollout` a read after 4 s went to a late replica. It now lasts an hour.

## What no server can decide
Each row has two histories in which the server gets the same bytes.

| Case | First history | Second history | Why not serve both |
|---|---|---|---|
| Another domain, or a host that a proxy hides | The user has just written at shop.test, and reads at laden.test. | The user has not written. No cookie crosses between the two. | Every read would be strict, and on a lone primary each of those is a query. |
| A write whose cookies the browser kept apart | The user has just written in another site's frame, or by a `fetch` that omits credentials, and reads in a tab. | The user has not written. The tab sends the main jar in both. | The same. |
| An arrival with no cookies | The user's browser refuses cookies. The user has just written, and then types the address. | The user is new. | Every first visit would be strict. |
| A loss, at a sibling host | api.example.com and www.example.com are one application, and the second should have the position. | The second is somebody else's. The request to the first is the same. | The application's positions would go to strangers, who could also replace them. `Options.CookieDomain` says which history holds. |

A stale row in the first three cases could be avoided, at the price in the last column. In the third, a redirect that sets a cookie could also tell the two apart, at the price of a round trip and a changed URL for each first visit.
No price buys the report of a loss: a request that brings no position cannot be told that it was lost. The writer's own host reports the loss, if the browser keeps any cookie for that page.

## Cost
Those sessions read strictly for about 3 s, and under `rollout` need the primary for `MaxLag`. A response with a new position has up to three more cookies.
If `Host` is a proxy's address, the writer's own host reads strictly too, for a browser's first 5 s.

## Test
`TestADomainsOtherHostsReadStrictlyAfterAWriteAndGetNoPosition`, `TestAnotherHostHearsOfAWriteOnceHoweverLate`, `TestABrowsersRequestReadsStrictlyUnlessItShowsThatItsCookiesCome` and `TestCookiesReachADomainsOtherHostsAndComeBackFromOtherSites`.
`TestAWriteAtOneDomainIsKnownAtAnother` and `TestAWriteAtOneHostIsKnownAtAnotherWithNoOption` break the assumption, and are expected to fail.
