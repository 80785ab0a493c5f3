package freshet

import (
	"context"
	"time"
)

// Stats counts what a Client has done since Connect.
type Stats struct {
	// Reads counts keys asked for, and Failed those that ended in an error.
	Reads, Failed uint64
	// Local counts the reads that were answered from the memory of the node at Options.Local.
	Local uint64
	// LocalProblem says why that memory is not mapped now, and is nil if it is.
	LocalProblem error
	// Waited counts reads that a node could not answer at once.
	Waited uint64
	// Hedges counts reads sent to a second node while the first still had them, and Retries
	// those sent again after a refusal, a redirection or a broken connection.
	Hedges, Retries uint64
	// Shared counts reads that needed no request of their own, as an identical one was about to be sent.
	Shared uint64
	// Snapshots counts the calls of Session.Snapshot, and Reread those that took more than one round.
	Snapshots, Reread uint64
	// Writes counts batches sent, each to one node.
	Writes uint64
	// Nodes is how many nodes are connected now, and Avoided how many of those reads go around.
	Nodes, Avoided int

	// Deprecated: nodes read all missing rows, so these stay zero.
	Fills, FailedFills uint64
	// Deprecated: nodes read all missing rows, so this stays empty.
	LastFillError string
}

// Stats returns the counts so far.
func (c *Client) Stats() Stats {
	s := c.dispatcher.Stats()
	stats := Stats{
		Reads: s.Reads, Failed: s.Failed, Waited: s.Waited, Hedges: s.Hedges, Retries: s.Retries,
		Shared: s.Shared, Snapshots: s.Snapshots, Reread: s.Reread, Writes: s.Writes, Nodes: s.Nodes, Avoided: s.Avoided,
	}
	if c.local != nil {
		stats.Local, stats.LocalProblem = c.local.Hits(), c.local.Problem()
		stats.Reads += stats.Local
	}
	return stats
}

// Observation is how the read of one key ended. See Options.Observe.
type Observation struct {
	// Context is the read's, and may have ended.
	Context context.Context
	Key     string
	// Took is the time from the call until the result was ready.
	Took time.Duration
	// Waited says that a node could not answer at once, as after a miss.
	Waited bool
	// Err is what the caller gets. An absent row is no error.
	Err error
}
