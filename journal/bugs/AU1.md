# AU1: the trial `split-multi-gets` could not run its faults

## Found by
The audit.

## How it showed
All 8 faults failed with "no token: ... too few synchronous replicas hold its log", and 631 writes were unknown.

## Cause
The trial was wrong, and the machine's load played no part. It stops the replicas' WAL senders, and then called `freshet.token()` for a token beyond what they hold.
Since 984f3a9 that function waits 10 s for the replicas and then refuses, as it should. The senders stayed stopped meanwhile, so the load's commits timed out.

## Fix
The trial uses the Go client's query, which does not wait and still gives such a token when a stranger commits in between. Its steps, timing and rules are unchanged.

## Cost
None.

## Test
The trial itself.
