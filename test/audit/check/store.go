package check

import (
	"slices"
	"sort"
	"time"

	"github.com/freshet/freshet/test/audit/history"
)

const (
	// mostRetention reads "only seconds" as under a minute. PostgreSQL moves a logical slot's
	// restart position at records that it logs 15 s apart, so 30 s is usual.
	mostRetention = time.Minute
	// These are what docs/postgresql.md tells an operator to spare.
	mostSlots, mostSenders = 6, 10

	// mostConnections allows four keepers three each for fills, and as many again while they reconnect.
	mostConnections = 24
	// mostLockedSamples stands for 10 s in which a member answered, so a frozen member adds nothing.
	mostLockedSamples = 50

	mostShutdown = 5 * time.Second
)

// origin checks every window of one second, whole or not. It counts the shards that came near the limit.
func (r *Report) origin(h *history.History) (spent int) {
	shards := map[int][]int64{}
	for _, l := range h.Lookups {
		shards[l.Shard] = append(shards[l.Shard], l.Millis...)
	}
	if len(shards) == 0 {
		r.note("origin reads: NOT CHECKED, as the record has no server logs")
		return 0
	}
	peak, total := 0, 0
	for shard, millis := range shards {
		slices.Sort(millis)
		most, from, first := 0, int64(0), 0
		for i, at := range millis {
			for millis[first] <= at-1000 {
				first++
			}
			if i-first+1 > most {
				most, from = i-first+1, millis[first]
			}
		}
		if most > h.Header.OriginLimit {
			r.fail(OriginLimit, 0, "shard %d looked up %d keys in the second from %s", shard, most, time.UnixMilli(from).UTC().Format(time.StampMilli))
		} else if most == 0 {
			r.fail(Evidence, 0, "the logs of shard %d show no lookup", shard)
		}
		if most*10 >= h.Header.OriginLimit*9 {
			spent++
		}
		peak, total = max(peak, most), total+len(millis)
	}
	r.note("origin reads: %d, at most %d of %d allowed in a second", total, peak, h.Header.OriginLimit)
	return spent
}

// standstill returns for how long a member's log did not grow between samples, as when it has no primary.
func standstill(earlier []history.Sample, last history.Sample) (d time.Duration) {
	for _, s := range slices.Backward(earlier) {
		if s.LSN == last.LSN {
			d += last.At - s.At
		}
		last = s
	}
	return d
}

func (r *Report) harm(h *history.History) {
	past := map[string][]history.Sample{}
	var retention, shutdown time.Duration
	slots, senders, connections := 0, 0, 0
	for _, s := range h.Samples {
		earlier := past[s.Member]
		if s.WithXID > 0 {
			r.fail(NoXID, s.At, "a backend of the tier on %s holds a transaction id", s.Member)
		}
		if n := len(earlier); h.Header.ReadOnly && n > 0 && s.Primary && earlier[n-1].NextXID != s.NextXID {
			r.fail(NoXID, s.At, "%s gave out %d transaction ids with no writer", s.Member, s.NextXID-earlier[n-1].NextXID)
		}
		if s.Synchronous > 0 {
			r.fail(NotSynchronous, s.At, "%s counts the tier as a synchronous replica", s.Member)
		}
		if slots = max(slots, len(s.Slots)); s.Lasting > 0 || len(s.Slots) > mostSlots {
			r.fail(Slots, s.At, "%s has %d logical slots, and %d are not temporary", s.Member, len(s.Slots), s.Lasting)
		}
		if senders = max(senders, s.Senders); s.Senders > mostSenders {
			r.fail(Senders, s.At, "%s runs %d WAL senders for the tier", s.Member, s.Senders)
		}
		if connections = max(connections, s.Connections); s.Connections > mostConnections {
			r.fail(Connections, s.At, "%s has %d connections of the tier", s.Member, s.Connections)
		}
		for _, holder := range s.Locking {
			free := func(before history.Sample) bool { return !slices.Contains(before.Locking, holder) }
			if n := len(earlier) - mostLockedSamples; n >= 0 && !slices.ContainsFunc(earlier[n:], free) {
				r.fail(HeldLock, s.At, "a transaction of the tier on %s has had the table locked since %.3f s", s.Member, earlier[n].At.Seconds())
			}
		}
		// A member that has restarted replays its log again, and no temporary slot has survived.
		if n := len(earlier); n > 0 && s.LSN < earlier[n-1].LSN {
			earlier = nil
		}
		if len(s.Slots) > 0 && !h.Header.ReadOnly {
			oldest := slices.Min(s.Slots)
			if i := sort.Search(len(earlier), func(i int) bool { return earlier[i].LSN > oldest }); i < len(earlier) {
				age := s.At - earlier[i].At - standstill(earlier[i:], s)
				if retention = max(retention, age); age > mostRetention {
					r.fail(RetainedWAL, s.At, "a slot on %s holds the WAL of the last %v", s.Member, age.Round(time.Second))
				}
			}
		}
		past[s.Member] = append(earlier, s)
	}
	for _, s := range h.Shutdowns {
		if shutdown = max(shutdown, s.Took); s.Took >= mostShutdown {
			r.fail(ShutdownDelay, 0, "%s took %v to shut down", s.Member, s.Took)
		}
	}
	r.note("%d samples: at most %d connections, %d senders and %d slots on a member, holding at most %v of WAL; the slowest of %d shutdowns took %v",
		len(h.Samples), connections, senders, slots, retention.Round(time.Second), len(h.Shutdowns), shutdown.Round(time.Millisecond))
}
