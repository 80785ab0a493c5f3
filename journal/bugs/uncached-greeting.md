# uncached-greeting: The cookie `freshet_jar` kept a shared cache empty

## Found by
An independent tester (a model).

## How it showed
With requests such as a cache makes that strips their cookies, 64 of 64 responses with `Cache-Control: public, max-age=60` set a cookie. Nginx and many CDNs keep no such response, so each request would reach the application and read strictly. Release 0.5 set none. It was shown with the middleware, not with a real cache.

## Cause
The fix of [F148](F148.md) greeted every browser's request that lacked that cookie.

## Fix
Half of the responses that ask to be shared carry the greeting, at random. A cache soon gets one that it keeps, and a browser soon gets its cookie.

**Not taken:** to greet none of them. With no cache in front, a site whose pages all have `max-age` would read strictly for good.

## Cost
On such a site a new browser makes two strict requests on average, in place of one.

## Test
`TestACacheThatKeepsNoCookieGetsAResponseToKeepAndABrowserItsGreeting`.
