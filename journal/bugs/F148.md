# F148: A page in another site's frame missed its own writes

## Found by
An independent tester (a model).

## How it showed
A partner's page had the application in a frame, and Chromium blocked third-party cookies. The frame wrote and then read, and 20 of 20 reads missed the write.

## Cause
The middleware trusted a request's cookies to be complete unless it saw a sign that they were not, such as another site's `Origin`. A frame's own requests are same-origin, and so looked like a new user's.
Frames over plain HTTP, nested frames and browsers that refuse all cookies failed in the same way.

## Fix
The middleware now asks for evidence. It offers each browser one constant cookie, which only the main jar can hold. A browser's request that does not bring it reads strictly.
Over HTTPS that request's positions are set as `Partitioned` cookies, so a frame is also told of a lost write. [Browsers' jars](../browser-jars.md) has the options.

## What no server can know
A user who types an address or follows another site's link, and brings no cookie, is new or refuses cookies. Over HTTPS that one request is not strict. See [N504](N504.md).

## Cost
Each browser gets one more cookie. Until it returns, a page's requests read strictly, and so does a first visit over plain HTTP. A frame without third-party cookies always does. On a shard with no replica, each strict read is a query.

## Test
`TestAPageInChromiumReadsItsOwnWrites` runs Chromium in ten settings. Without the fix, the read had neither the position nor strictness in six of them.
`TestABrowsersRequestReadsStrictlyUnlessItShowsThatItsCookiesCome` and `TestAFirstWritesPartitionedCookieMovesToTheMainJar` need no browser.
