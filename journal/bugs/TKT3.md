# TKT3: With no node, a restart gave a needless `LOST` after forty writes

Only a node's answer takes a ticket out of a token. So under `rollout` with no node, a session that is resumed for each request gathers them, and the oldest become one part for a range of transactions.
`rollout` never vouched for such a part of an earlier run, so any restart gave that session `LOST`. Release 0.5's tokens had no such alarm.

**Fix.** The primary vouches for a range whose mark it has, if the run's note says that all of those transactions had ended, or if the run stopped cleanly.

What remains is the nodes' own limit, and only after a crash or a failover. About one ticket in a hundred moves the note on, so a range gets a needless alarm if the shard has given few tickets since.

**Tests.** `TestWithNoNodeASessionOfManyWritesGetsNoNeedlessAlarm` failed before. `TestWithNoNodeACrashThatTookOneOfManyTicketsIsReported` checks the other side. Both are in test/e2e.
