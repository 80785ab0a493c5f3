# N703: `Options.CookieDomain` ended sessions at a service's other domains

## Found by
An independent tester (a model).

## How it showed
One service answered for two domains. At the one that the option did not name, 10 of 10 reads missed their write, and a loss went unreported.

## Cause
Every cookie had that domain, and a browser drops one for a domain that its host is not in.

## Fix
`Host` cannot decide it, since a proxy may hide that. So unless it is in the domain, a browser's first cookies are set both for its host and for the domain, with one more for the domain alone. Whether that comes back decides the later ones.

## Cost
One more cookie. Where `Host` is not in the domain, a response has each cookie twice until the browser has its first position.

## Test
`TestCookieDomainLeavesNoHostWithoutItsSession` fails without the fix.
