# G302: Over HTTP, `LOST` never ended while requests overlapped

## Found by
An independent tester (a model).

## How it showed
A page polled one shard. Its 40 reads of a lost row on another all got `LOST`.

## Cause
The response that reported the loss left the part out, and the poll's brought it back.

## Fix
A token that passes over HTTP has a note of each reported part for an hour. A service that finds both makes the part an open one, which still asks for whatever survived. Callers need no change.

At first `Session.Add` did that too. The simulator then found sessions that were handed a lost write by another, and not told again.

## Cost
About 70 bytes of token for each lost part, for an hour.

## Test
`TestALossIsReportedOnceOverHTTP`.
