# CI-first-probe: a test's write waited for a first probe as well as its admission

## Found by
A run of the end-to-end tests on a crowded machine. Its message was not kept, so this is a way in which the test can fail, and perhaps not that one.

## How it showed
With 60 ms added to each answer of the new server, `TestAReplicasAddressIsFollowedToAnotherServer` failed 2 of 2: its write got SQLSTATE 25006.

## Cause
The test was wrong. It promoted the server once the probe had connected. A first probe takes about twenty round trips, and those came out of the 2 s that a write waits for its admission.

## Fix
The test waits for that probe's answer before the promotion. The write still has 2 s.

## Cost
None.

## Test
With 60 ms it now passes 2 of 2. With 100 ms it still fails: the admission then takes over 2 s by itself.
