# CI-starved-zone: a test lost a zone just as its cluster came out of a long stall

## Found by
A full run of CI, once in three.

## How it showed
In `TestWritesAndReadsGoOnWhileAZoneIsLost`, probes of every member timed out for most of the sandbox's first 35 s. The zone was lost within a second of the members' answering again, and no node admitted the promoted server.

## Cause
Inferred, and not staged. The model of tickets fills every core, and ran among the tests of real servers, just after this one's package began. CI gives those tests' programs nine times a server's share of the processor.
The logs show that the nodes first heard that shard's primary a second before it was lost, and no record of it. A shard that fails over before its first record is written needs `freshet promoted`, and the sandbox waited only until reads worked.

## Fix
That model was moved to the time that servers leave. The sandbox is up only once etcd names every shard's primary. The test is unchanged.
