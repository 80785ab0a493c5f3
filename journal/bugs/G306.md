# G306: Behind a gateway or a fan-out, `LOST` never ended

## Found by
An independent tester (a model).

## How it showed
A gateway read a row itself before it passed each request on. All 40 got `LOST`.

## Cause
Its own read had renewed the lost part, so the backend's response did not replace it.

## Fix
As for [G302](G302.md).

## Cost
None further.

## Test
`TestALossIsReportedOnceOverHTTP`.
