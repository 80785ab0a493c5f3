package follow

import (
	"time"

	"github.com/freshet/freshet/internal/model/keyspace"
)

// A small store's shards are all polled at the same instants, so that each peer gets one packet. A large store's are polled half
// as often, and in turns. At one instant they would hold the node's loop, and then each keeper's, for longer than a read may wait.
const (
	mostShardsAtOnce  = 128
	largePollInterval = 2 * PollInterval
	// A turn falls on each of the keepers' ticks, for which the node wakes anyway.
	pollTurns = 10
)

// PollStep is the time between the instants at which some of a store's shards are polled.
func PollStep(shards int) time.Duration {
	if shards <= mostShardsAtOnce {
		return PollInterval
	}
	return largePollInterval / pollTurns
}

// pollSchedule returns how often a shard is polled, and how long after each multiple of that.
func pollSchedule(id keyspace.Shard, shards int) (interval, phase time.Duration) {
	if shards <= mostShardsAtOnce {
		return PollInterval, 0
	}
	return largePollInterval, time.Duration(int(id)*pollTurns/shards) * PollStep(shards)
}
