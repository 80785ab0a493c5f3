package admin

import (
	"context"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/edge/meter"
	"github.com/freshet/freshet/internal/model/keyspace"
)

// release is set by the Makefile, through the linker.
var release string

// Version is the program's version: the Makefile's, or else what the Go tool recorded from the
// module or the checkout.
func Version() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}

// maxDifferences keeps a limit that changed on every shard from filling the screen.
const maxDifferences = 5

// status completes the backend's report with what the cluster's view knows.
func (s *Server) status() Status {
	view, cfg := s.options.Cluster.View(), s.options.Config.Load()
	status := Status{
		Node:    cfg.Self().ID,
		Version: Version(),
		Uptime:  time.Since(s.started),
		Ready:   s.options.Backend.Ready(),
		Etcd:    EtcdUnreachable,
		Bypass:  view.Bypass,
		Report:  s.options.Backend.Report(),
	}
	status.Differences = s.options.Cluster.Differences(cfg.Spec)
	status.Differences = status.Differences[:min(len(status.Differences), maxDifferences)]
	if err := s.options.Cluster.Obstacle(); err != nil {
		status.Obstacle = err.Error()
	}
	if cfg.TLS != nil {
		status.CertificateExpires = cfg.TLS.Certificates[0].Leaf.NotAfter
	}
	if err := s.options.Cluster.HomeProblem(); err != nil {
		status.Moving = err.Error()
	}
	if cfg.Etcd == nil {
		status.Etcd = EtcdNone
	} else if s.options.Cluster.EtcdFull() {
		status.Etcd = EtcdFull
	} else if s.options.Cluster.Connected() {
		status.Etcd = EtcdConnected
	}
	for _, node := range view.Map.Nodes {
		status.Nodes = append(status.Nodes, NodeStatus{Node: node, Heard: node.ID == status.Node || s.options.Heard(node.ID)})
	}

	// For a moment after a reload, the report and the view may differ in shards and members.
	status.Shards = resized(status.Shards, len(view.Spec.Shards))
	for i, spec := range view.Spec.Shards {
		shard := &status.Shards[i]
		shard.Shard, shard.Limit = keyspace.Shard(i), spec.OriginLimit
		shard.Keepers = view.Map.Keepers(shard.Shard)
		shard.Bypassed = slices.Contains(view.Bypass.Shards, shard.Shard)
		if view.Cautions[shard.Shard] == cluster.Withheld {
			shard.Problems = append(slices.Clone(shard.Problems), "misses wait until every node has heard of the new members; repair or stop the nodes that cannot reach etcd")
		}
		shard.Admission.takeRecord(view.Standing(shard.Shard))
		shard.Members = listed(spec.Members, shard.Members)
	}
	s.sampler.rate(time.Now(), &status.Report)
	return status
}

// listed describes the members that are listed. A keeper may still have an earlier list.
func listed(members []config.Member, reported []MemberStatus) []MemberStatus {
	result := make([]MemberStatus, len(members))
	for i, member := range members {
		if k := slices.IndexFunc(reported, func(m MemberStatus) bool { return m.Name == member.Name }); k >= 0 {
			result[i] = reported[k]
		}
		result[i].Name, result[i].Out = member.Name, member.Out
	}
	return result
}

// resized returns a copy with the given length.
func resized[T any](items []T, length int) []T {
	result := make([]T, length)
	copy(result, items)
	return result
}

const sampleEvery = 2 * time.Second

// sampler turns counters into rates, by comparing them with a sample from 2 to 4 s ago.
type sampler struct {
	mu           sync.Mutex
	older, newer sample
}

type sample struct {
	at time.Time
	Report
}

func (m *sampler) run(ctx context.Context, backend Backend) {
	for tick := time.Tick(sampleEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
			m.add(sample{time.Now(), backend.Report()})
		}
	}
}

func (m *sampler) add(s sample) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.older, m.newer = m.newer, s
	if m.older.at.IsZero() {
		m.older = s
	}
}

// rate sets a report's rates and latency.
func (m *sampler) rate(now time.Time, r *Report) {
	m.mu.Lock()
	defer m.mu.Unlock()
	seconds := now.Sub(m.older.at).Seconds()
	perSecond := func(now, then uint64) float64 {
		if now <= then || seconds <= 0 {
			return 0
		}
		return float64(now-then) / seconds
	}
	if !m.older.at.IsZero() {
		r.RefusalRates, r.Latency = map[string]float64{}, latency(r.Traffic, m.older.Traffic)
		for cause, count := range r.Traffic.Refusals {
			r.RefusalRates[cause] = perSecond(count, m.older.Traffic.Refusals[cause])
		}
	}
	for i := range min(len(r.Shards), len(m.older.Shards)) {
		s, then := &r.Shards[i], &m.older.Shards[i]
		s.Rates = Rates{
			Reads:    perSecond(s.Reads, then.Reads),
			Hits:     perSecond(s.Hits, then.Hits),
			Refusals: perSecond(s.Refusals, then.Refusals),
			Spent:    perSecond(s.Spent, then.Spent),
		}
	}
}

func latency(now, then meter.Counts) (l Latency) {
	var recent meter.Histogram
	for path, h := range now.Latencies {
		for i, count := range h.Buckets {
			if earlier := then.Latencies[path].Buckets[i]; path != meter.Refused.String() && count > earlier {
				recent.Buckets[i] += count - earlier
			}
		}
	}
	// From the slowest down, each figure ends at the first bucket that leaves too many reads beyond it.
	reads, within := recent.Reads(), recent.Reads()
	for i := len(meter.Bounds); i >= 0 && reads > 0; i-- {
		bound := meter.Bounds[min(i, len(meter.Bounds)-1)]
		if 100*within >= 99*reads {
			l.P99 = bound
		}
		if 2*within >= reads {
			l.P50 = bound
		}
		within -= recent.Buckets[i]
	}
	return l
}

func (r Rates) plus(other Rates) Rates {
	return Rates{r.Reads + other.Reads, r.Hits + other.Hits, r.Refusals + other.Refusals, r.Spent + other.Spent}
}

// Total adds up the node's rates.
func (r Report) Total() (total Rates) {
	for _, shard := range r.Shards {
		total = total.plus(shard.Rates)
	}
	// Some reads are refused before they get to a shard.
	var refusals float64
	for _, rate := range r.RefusalRates {
		refusals += rate
	}
	if unplaced := refusals - total.Refusals; unplaced > 0 {
		total = total.plus(Rates{Reads: unplaced, Refusals: unplaced})
	}
	return total
}
