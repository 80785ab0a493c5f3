package flaw

// Alarmist tells a read that waits of a loss if it has a reader's position from before a failover, wherever the fork is. It gives no wrong row.
const Alarmist Flaw = "alarmist"
