package flaw

// Alarmist tells a read that waits of a loss if it has a reader's position from before a failover, wherever the fork is. It gives no wrong row.
const Alarmist Flaw = "alarmist"

// AnyLull spares a reader's position in discarded log though a cached row has changed between the fork and there.
const AnyLull Flaw = "any-lull"
