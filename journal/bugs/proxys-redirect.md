# proxys-redirect: The script's token followed a proxy's redirect to another host

## Found by
A model, by reading.

## How it showed
Under Node.js, a redirect that had not passed the middleware took the token, which names keys, to its target.

## Cause
Only the middleware left redirects to the script. `fetch` followed the others, with all headers.

## Fix
Outside a browser, the script follows every redirect itself. A browser hides a redirect's target from scripts, but by the Fetch standard sends the header to another origin only if that allows it. That was not run.

## Cost
None.

## Test
`TestTheExampleSendsNoTokenWhereAProxyRedirects`.
