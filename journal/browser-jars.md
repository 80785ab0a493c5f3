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
