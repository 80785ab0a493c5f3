package admin

import (
	"net/http"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/freshet/freshet/internal/edge/meter"
	"github.com/freshet/freshet/internal/model/placement"
)

func (s *Server) metrics() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		statusCollector(s.status),
	)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 8})
}

// statusCollector derives every metric from one Status, so the read path keeps plain counters.
type statusCollector func() Status

// Describe sends nothing, because the shards and members change while the node runs.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(out chan<- prometheus.Metric) {
	s := c()
	m := series{out: out}
	m.with("version", s.Version).with("node", string(s.Node)).gauge("build_info", 1, "The node's name and version.")
	m.gauge("ready", flag(s.Ready), "Whether the node is warm and serving.")
	if s.Etcd != EtcdNone {
		m.gauge("etcd_connected", flag(s.Etcd == EtcdConnected), "Whether etcd answers, and has room for writes.")
	}
	m.gauge("entries", float64(s.Entries), "Entries in memory.")
	m.gauge("memory_bytes", float64(s.MemoryBytes), "Memory that entries take.")
	m.gauge("memory_limit_bytes", float64(s.MemoryLimit), "The limit on the entries' memory.")
	m.gauge("connections", float64(s.Connections), "Open client connections.")
	m.gauge("watches", float64(s.Watches), "Watches that clients keep on this node.")
	m.gauge("watch_bytes", float64(s.WatchBytes), "Memory that watches are charged.")
	m.gauge("bypassed_tables", float64(len(s.Bypass.Tables)), "Tables whose reads all go to the origin.")
	m.gauge("copies", float64(s.Copies), "Nodes that hold each key.")
	m.gauge("copies_that_fit", float64(s.CopiesThatFit), "Nodes that hold each key, or while memory is short, an estimate of how many would fit.")
	m.counter("evictions", s.Evictions, "Entries removed to make room.")
	m.counter("copied_entries", s.Copied, "Entries that other nodes have sent to warm this one.")
	m.counter("peer_dropped", s.PeerDropped, "Messages between nodes that were discarded unsent, or not understood.")
	m.counter("monitor_compared", s.Compared, "Entries that the monitor compared with the store.")
	m.counter("monitor_mismatched", s.Mismatched, "Entries that differed from the store.")

	m.gauge("file_differs", flag(len(s.Differences)+len(s.NeedRestart) > 0), "Whether the node's file differs from the settings in force.")
	if !s.CertificateExpires.IsZero() {
		m.gauge("certificate_expiry_timestamp_seconds", float64(s.CertificateExpires.Unix()), "When the node's certificate expires.")
	}
	collectTraffic(m, s.Traffic)
	collectSavedRows(m, s.SavedRows)

	states, silent := map[placement.State]float64{}, 0.0
	for _, node := range s.Nodes {
		states[node.State]++
		silent += flag(!node.Heard)
	}
	for _, state := range []placement.State{placement.Joining, placement.Active, placement.Leaving} {
		m.with("state", state.String()).gauge("nodes", states[state], "Nodes in this node's view.")
	}
	m.gauge("nodes_silent", silent, "Nodes that this one has not heard from in the last second.")

	for _, shard := range s.Shards {
		collectShard(m.with("shard", strconv.Itoa(int(shard.Shard))), shard, s.Node)
	}
}

func collectTraffic(m series, traffic meter.Counts) {
	for table, paths := range traffic.Tables {
		for path, reads := range paths {
			m.with("table", table).with("path", path).counter("table_reads", reads, "Reads, by table and by path: hit, waited, strict or refused.")
		}
	}
	for cause, reads := range traffic.Refusals {
		m.with("reason", cause).counter("refusals", reads, "Reads refused with a retryable error, by reason: origin_limit, origin_slow, shard_problem, no_owner, overload or other.")
	}
	for path, h := range traffic.Latencies {
		m.with("path", path).histogram("read_duration_seconds", h, "Time from a read's arrival until its answer is ready. Hits are timed in batches, and on a busy node only a sample of those.")
	}
}

func collectShard(m series, s ShardStatus, self placement.NodeID) {
	m.gauge("shard_fresh", flag(s.Fresh), "Whether the horizon is recent enough to answer from memory.")
	m.gauge("shard_horizon_age_seconds", s.HorizonAge.Seconds(), "How far behind the node may be: it has every write older than this.")
	m.gauge("shard_lag_bytes", float64(s.LagBytes), "Log that is known but not applied.")
	m.gauge("shard_timeline", float64(s.Timeline), "The timeline that the node follows.")
	m.gauge("shard_guard", flag(s.Guard == self), "Whether this node is the keeper that is asked first for an origin read.")
	m.gauge("shard_origin_limit", float64(s.Limit), "Keys a second that the shard may be asked for.")
	m.gauge("shard_queued", float64(s.Queued), "Misses that wait for a permit.")
	m.gauge("shard_bypassed", flag(s.Bypassed), "Whether all reads go to the origin.")
	m.gauge("shard_distrusted_tables", float64(s.Distrusted), "Tables whose streamed rows are not stored, after repeated mismatches.")
	m.gauge("shard_problems", float64(len(s.Problems)), "Problems that keep the shard or a table from being served.")
	m.counter("shard_reads", s.Reads, "Reads. A hedged one counts at both nodes.")
	m.counter("shard_hits", s.Hits, "Reads answered from memory.")
	m.counter("shard_refusals", s.Refusals, "Reads refused with a retryable error.")
	m.counter("shard_copies", s.Copied, "Missing rows that another node supplied, in place of the origin.")
	m.counter("shard_fills", s.Fills, "Fills that reads on this node waited for. One origin read can count at several nodes.")
	m.counter("shard_resets", s.Resets, "Times that the entries of the shard, or of one of its tables, were dropped.")
	m.counter("shard_permits", s.Spent, "What this keeper has spent of the origin limit. Add up the nodes.")
	for purpose, count := range s.Queries {
		m.with("purpose", purpose).counter("shard_queries", count, "What a keeper has asked of the shard: probes, keys to fill, and for each other purpose sessions. Add up the nodes.")
	}
	s.Admission.collect(m)
	for _, member := range s.Members {
		if member.Role != "" {
			m.with("member", member.Name).gauge("member_healthy", flag(member.Out || member.healthy()),
				"Whether a member counts towards proofs, or is marked out. Only keepers report it.")
		}
	}
}

// series emits metrics that share labels.
type series struct {
	out           chan<- prometheus.Metric
	labels, texts []string
}

func (s series) with(label, text string) series {
	return series{s.out, append([]string{label}, s.labels...), append([]string{text}, s.texts...)}
}

func (s series) gauge(name string, value float64, help string) {
	s.emit(prometheus.GaugeValue, name, value, help)
}

func (s series) counter(name string, value uint64, help string) {
	s.emit(prometheus.CounterValue, name+"_total", float64(value), help)
}

func (s series) histogram(name string, h meter.Histogram, help string) {
	within, buckets := uint64(0), map[float64]uint64{}
	for i, bound := range meter.Bounds {
		within += h.Buckets[i]
		buckets[bound.Seconds()] = within
	}
	s.out <- prometheus.MustNewConstHistogram(prometheus.NewDesc("freshet_"+name, help, s.labels, nil), h.Reads(), float64(h.Microseconds)/1e6, buckets, s.texts...)
}

func (s series) emit(kind prometheus.ValueType, name string, value float64, help string) {
	desc := prometheus.NewDesc("freshet_"+name, help, s.labels, nil)
	metric, err := prometheus.NewConstMetric(desc, kind, value, s.texts...)
	if err != nil {
		metric = prometheus.NewInvalidMetric(desc, err)
	}
	s.out <- metric
}

func flag(set bool) float64 {
	if set {
		return 1
	}
	return 0
}
