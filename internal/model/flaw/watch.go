package flaw

// The flaws of watches.
const (
	WatchRound     Flaw = "watch-round"     // the feed is trusted to name every change, and a reply to show that all is well
	WatchSequence  Flaw = "watch-sequence"  // a call is taken although the reply to the one before may have been lost
	WatchToken     Flaw = "watch-token"     // a watch changes nodes without its token
	WatchOvertaken Flaw = "watch-overtaken" // a miss's answer is taken although memory has answered since
	WatchLease     Flaw = "watch-lease"     // a lease is counted from when its reply came
	WatchUncovered Flaw = "watch-uncovered" // a watch that misses stays under its set's lease
)
