# CI10: a test could not listen again on the port of a node that it had closed

## Found by
CI.

## How it showed
`TestRedialsBackOffAndWaitForASlowHandshake` failed once, with "address already in use".

## Cause
Inferred, since the failure did not repeat. The port was claimed, and its listener closed. But other tests of that process start programs, and a child holds a copy of every socket between its fork and its exec.
The sandbox's claims already allowed for that. The client's test nodes and the relays did not.

## Fix
`ports.Listen` shuts its socket down at `Close`, and all three use it.

## Cost
None: no node runs this code.

## Test
`TestAClosedListenerFreesItsPortThoughAChildHoldsACopy`.
