# N505: Behind a proxy's own error page, `LOST` never ended (open)

## Found by
An independent tester (a model).

## How it showed
A handler answered `ErrWriteLost` with 500, as the example did. Nginx put its own page in that one's place, without the cookies, and all 20 later requests failed too.

## Cause
Only that response takes the lost part out of the browser. The next request is the same as that of a user who was never told.

## Fix
The example answers 409, and the manual says why. An application that answers as the tester's did still has the problem.

## Cost
None.

## Test
`TestALostWriteIsNoServerError`, in examples/trips. `TestALossIsReportedOnceThoughAProxyDropsThatResponse` is expected to fail.
