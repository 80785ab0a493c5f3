# Which requests have all their cookies

**The problem.** `CookieMiddleware` keeps a session in cookies, and a request with none may be a new user's or one whose browser dropped them. The middleware had a list of signs for the second case:
another site's `POST`, another site's frame, a sibling's script. [F148](bugs/F148.md) showed a request with none of them, the same-origin `fetch` of a framed page.

**Method.** Chromium 156 loads a page that writes and reads eight times, in ten settings: tabs and frames, HTTP and HTTPS, with all, first-party or no cookies. Only the first and last rows were built.

| Option | Outcome |
|---|---|
| The list of signs | Six settings miss their writes. |
| Mark every cookie `Partitioned` | Does nothing over HTTP, or where all cookies are refused. It also parts a frame from the user's tabs in browsers that share their cookies today. |
| Add `Sec-Fetch-Storage-Access` to the signs | Not every browser sends it, and none over HTTP. |
| Trust a frame once its partitioned cookies come back | Cheaper, but the frame would miss a write made in a tab or a pop-up, which the list of signs caught for other sites' requests. |
| Strict reads for every browser's request without a cookie | Sound, but a crowd of first visitors would be a crowd of queries on a shard with no replica. |
| **Strict unless a cookie of the main jar comes back,** except on arrival from outside. Partition the positions meanwhile. | No setting misses a write. Six have the position too, and so hear of a loss. Tabs that keep cookies are never strict after the first page. |

The last was chosen because it needs no knowledge of why cookies are missing.

A partitioned cookie has a suffix in its name. A request does not say which jar a cookie came from, so without it each removal would need a line for each jar, and a response has room for few.

**A wrong guess:** that the test's browsers were independent. They had one address and agent, so the process merged their positions ([Y410](bugs/Y410.md)). Each now has its own agent.

## Details of the middleware

These add to [the manual](../docs/go-client.md#across-services).

- Under `CookieMiddleware`, overlapping responses can be held for 50 ms, to share a cookie.
- A response whose handler got `ErrWriteLost` is marked `no-store`. If a process repeats that error, a status of 500 or more becomes 409.
- In place of a token of over 3 KB, a response may have only what is new, and an empty hash. It is marked `no-store`, unless it is private.
- `Freshet-Location` leaves out the request's own origin.
- A request to another host of the domain reads strictly for a few seconds after a write, unless `Options.CookieDomain` gives it the whole session.
- A page's request reads strictly until the middleware's first cookie has come back. That lasts where a browser refuses cookies, or a script omits them.
- Another site's frame reads strictly if third-party cookies are blocked. Over HTTPS the frame keeps positions of its own, which the user's tabs do not get.
