package admin

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/freshet/freshet/internal/model/placement"
)

// Health is a verdict on a shard.
type Health string

// The verdicts, of which the first that applies is given.
const (
	// Bypassed shards send every read to the origin, on the operator's word.
	Bypassed Health = "bypassed"
	// Stale shards have no recent horizon, so reads go to the origin or are refused.
	Stale Health = "stale"
	// Degraded shards answer from memory, but have a problem or are refusing reads.
	Degraded Health = "degraded"
	// Fresh shards need no attention.
	Fresh Health = "fresh"
)

// Health judges the shard.
func (s ShardStatus) Health() Health {
	switch {
	case s.Bypassed:
		return Bypassed
	case !s.Fresh:
		return Stale
	case slices.ContainsFunc(s.Findings(), Finding.isFault) || s.Rates.Refusals > 0:
		return Degraded
	default:
		return Fresh
	}
}

// probed reports whether the members are as a keeper sees them.
func (s ShardStatus) probed() bool {
	return slices.ContainsFunc(s.Members, func(m MemberStatus) bool { return m.Role != "" })
}

func (m MemberStatus) healthy() bool { return m.Role != Unreachable && m.Problem == "" }

// MergeShards combines the nodes' views of each shard: the worst horizon and lag, the sum of
// the counters, and the members as the guard sees them.
func MergeShards(nodes []Status) []ShardStatus {
	var merged []ShardStatus
	// A node that is still warming up has no horizon yet, and no client either.
	if serving := slices.DeleteFunc(slices.Clone(nodes), func(n Status) bool { return !n.Ready }); len(serving) > 0 {
		nodes = serving
	}
	for _, node := range nodes {
		for i, shard := range node.Shards {
			if i == len(merged) {
				shard.Problems = slices.Clone(shard.Problems)
				merged = append(merged, shard)
			} else {
				merged[i].merge(shard, node.Node)
			}
		}
	}
	return merged
}

func (s *ShardStatus) merge(other ShardStatus, from placement.NodeID) {
	s.Fresh = s.Fresh && other.Fresh
	s.LagBytes = max(s.LagBytes, other.LagBytes)
	if other.HorizonAge > s.HorizonAge {
		s.HorizonAge, s.Timeline, s.Applied = other.HorizonAge, other.Timeline, other.Applied
	}
	if other.Guard == from || !s.probed() {
		s.Guard, s.Source, s.Members = cmp.Or(other.Guard, s.Guard), other.Source, other.Members
	}
	s.Admission.merge(other.Admission)
	s.Counts = Counts{
		Reads: s.Reads + other.Reads, Hits: s.Hits + other.Hits, Refusals: s.Refusals + other.Refusals,
		Fills: s.Fills + other.Fills, Copied: s.Copied + other.Copied, Resets: s.Resets + other.Resets,
	}
	s.Spent, s.Queued, s.Rates = s.Spent+other.Spent, s.Queued+other.Queued, s.Rates.plus(other.Rates)
	for _, problem := range other.Problems {
		if !slices.Contains(s.Problems, problem) {
			s.Problems = append(s.Problems, problem)
		}
	}
}

// HitRate is the share of reads answered from memory, or a dash while there are none.
func (r Rates) HitRate() string {
	if r.Reads == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f%%", 100*min(1, r.Hits/r.Reads))
}

// formatRate keeps a slow trickle from showing as zero.
func formatRate(perSecond float64) string {
	if perSecond > 0 && perSecond < 10 {
		return fmt.Sprintf("%.1f", perSecond)
	}
	return humanize.Comma(int64(perSecond + 0.5))
}

// formatLatency shows a bound of Latency.
func formatLatency(d time.Duration) string {
	if d == 0 {
		return "-"
	}
	return fmt.Sprintf("%g ms", float64(d)/float64(time.Millisecond))
}

func formatAge(d time.Duration) string {
	switch {
	case d < time.Second:
		return fmt.Sprintf("%d ms", d.Milliseconds())
	case d < time.Minute:
		return fmt.Sprintf("%.1f s", d.Seconds())
	default:
		return d.Round(time.Second).String()
	}
}

func formatSize(bytes int64) string { return humanize.Bytes(uint64(max(0, bytes))) }
