# N703: `Options.CookieDomain` ended sessions at a service's other domains

## Found by
An independent tester (a model).

## How it showed
One service answered for two domains. At the one that the option did not name, 10 of 10 reads missed their write, and a loss went unreported.

## Cause
Every cookie had that domain, and a browser drops one for a domain that its host is not in.

## Fix
`Host` cannot decide it, since a proxy may hide that. So unless it is in the domain, a browser's first cookies are set both for its host and for the domain, with a mark for each. Which marks come back decides the later ones.

A token of over 640 bytes is not set twice. It goes to the host, which always takes it, and the domain's other hosts are told to read strictly. They get a write's position with the host's next response.
That doubt is rare: a browser gets the marks with its first page, and the `Origin` of a same-origin request shows its host through any proxy.

Release 0.5 gave that token to the domain, so a sibling heard of its loss at once, and a host outside the domain never did. Both cannot be had for every token.
The two hosts' requests are the same behind such a proxy, and only a cookie for each serves both. A write on 64 shards packs to 1.8 KB, and twice that, with the other cookies, passes the 4 KB of headers that nginx takes.

**Three wrong guesses.** An independent tester (a model) found the first two.

- W701: twice the cookies would fit. On 18 shards a new browser got 502.
- W702: a browser with a name and no mark had refused the domain. But it may have got its name before the option was set, and two spellings of one domain overwrote each other's mark. The host now has a mark of its own, and the domain one spelling.
- A long token should go to the domain. Outside it the browser then kept no position, and a loss went unreported at the very host that wrote.

## Cost
Two more cookies. Where `Host` is not in the domain, a browser's first response has each cookie twice, or makes the domain read strictly for 3 s.

## Test
`TestCookieDomainLeavesNoHostWithoutItsSession` fails without the fix, and `TestALongFirstTokenIsNotSetTwice` and `TestAPositionReachesTheDomainWhateverCookiesCameBefore` with its first version.
`TestALongFirstTokenIsKeptOutsideTheDomain` fails with the third guess. `TestALongFirstTokenReachesTheDomainIfTheBrowserHasShownItsHost` covers the evidence.
