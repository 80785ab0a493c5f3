# N505: Behind a proxy's own error page, `LOST` never ended (open if it replaces 409 too)

## Found by
An independent tester (a model).

## How it showed
A handler answered `ErrWriteLost` with 500, as the example did. Nginx put its own page in that one's place, without the cookies, and all 20 later requests failed too.

## Cause
Only that response takes the lost part out of the browser. The next request is the same as that of a user who was never told.

## Fix
The example answers 409. If a handler answers with 500 or more, and the same caller later brings the same loss, the middleware sends that second report with 409.

To take the loss for reported would hide it from a user whose first response never came. To change the first status too would surprise programs that look for their own.

A script's caller was at first known by all its cookies, so one that changed with each click kept the error (Y605, an independent tester, a model). It is now known by the loss alone.

## Cost
Such a user can see the proxy's page once for each process. A process remembers up to 16,384 reports. A proxy that also replaces 409 still drops them all.

## Test
`TestALossEndsThoughAProxyReplacesServerErrors`, `TestAScriptsLossEndsThoughItsPagesCookiesChange`, and `TestALostWriteIsNoServerError` in examples/trips.
`TestALossIsReportedOnceThoughAProxyDropsThatResponse` is expected to fail: no response that reports the loss reaches its browser.
