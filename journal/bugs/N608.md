# N608: The browser script followed a redirect to the address behind a proxy

## Found by
An independent tester (a model).

## How it showed
A `POST` committed, and redirected to a URL with the `Host` that nginx had sent. The script's fetch then failed, where a plain one worked.

## Cause
Nginx rewrites `Location`, but not `Freshet-Location`.

## Fix
The middleware leaves the request's own origin out of that header. A proxy's rules for paths still do not apply, as the protocol's page says.

## Cost
None.

## Test
`TestAScriptIsNotRedirectedToTheAddressBehindAProxy`.
