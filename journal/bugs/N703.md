# N703: `Options.CookieDomain` ended sessions at a service's other domains (open for a long first token)

## Found by
An independent tester (a model).

## How it showed
One service answered for two domains. At the one that the option did not name, 10 of 10 reads missed their write, and a loss went unreported.

## Cause
Every cookie had that domain, and a browser drops one for a domain that its host is not in.

## Fix
`Host` cannot decide it, since a proxy may hide that. So unless it is in the domain, a browser's first cookies are set both for its host and for the domain, with a mark for each. Which marks come back decides the later ones.

**Two wrong guesses,** both found by an independent tester (a model):

- W701: twice the cookies would fit. On 18 shards a new browser got 502. A token of over 640 bytes now goes only to the domain, and the host gets a cookie that makes it read strictly.
- W702: a browser with a name and no mark had refused the domain. But it may have got its name before the option was set, and two spellings of one domain overwrote each other's mark. The host now has a mark of its own, and the domain one spelling.

## Still open
Outside the domain, a browser's first response keeps no position if its token is that long, so a loss of that goes unreported. The request looks like one from within the domain, behind a proxy that names another host.

## Cost
Two more cookies. Where `Host` is not in the domain, a browser's first response has each cookie twice, or makes it read strictly for 3 s.

## Test
`TestCookieDomainLeavesNoHostWithoutItsSession` fails without the fix, and `TestALongFirstTokenIsNotSetTwice` and `TestAPositionReachesTheDomainWhateverCookiesCameBefore` with its first version.
`TestALongFirstTokenIsKeptOutsideTheDomain` is expected to fail.
