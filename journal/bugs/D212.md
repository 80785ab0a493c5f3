# D212: stale strict reads from an unadmitted twin

An independent tester (a model) showed [old-list-twin](old-list-twin.md) on real processes. That page has the cause, the fix and the test.
