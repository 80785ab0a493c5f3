// Package workload reads the files that describe a benchmark: a load, the faults that strike
// while it runs, and the limits that the result must meet.
//
// A Workload that Load returns is complete and consistent: defaults are filled in, and an
// unknown, missing or senseless key is an error that gives its line. Values marked "scaled" are
// per shard, and Scaled multiplies them.
package workload

import (
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/freshet/freshet/internal/model/placement"
)

// Seconds is a time as a workload writes it. Points in time count from the end of warm-up.
type Seconds float64

// Duration converts s.
func (s Seconds) Duration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

// Workload is one file.
type Workload struct {
	Name      string  `yaml:"name"`
	Seed      uint64  `yaml:"seed"`
	Warmup    Seconds `yaml:"warmup_s"`
	Duration  Seconds `yaml:"duration_s"`
	MinShards int     `yaml:"min_shards"`
	MinNodes  int     `yaml:"min_nodes"`
	// OriginLimit and CacheMB are scaled.
	OriginLimit int     `yaml:"origin_limit"`
	CacheMB     float64 `yaml:"cache_mb"`
	TimeoutMS   float64 `yaml:"timeout_ms"`
	// HedgeAfterMS, if set, replaces the Go client's default. SharedCPUs lets the store use every processor.
	HedgeAfterMS float64 `yaml:"hedge_after_ms"`
	SharedCPUs   bool    `yaml:"shared_cpus"`
	// PeerRoundTripMS is added between the nodes of a sandbox.
	PeerRoundTripMS float64 `yaml:"peer_round_trip_ms"`
	// SaveRows gives each node a data_dir, which outlasts faults.
	SaveRows bool `yaml:"save_rows"`
	// NoScouts has the members refuse physical replication to the tier. WALKeepMB is their wal_keep_size.
	NoScouts     bool          `yaml:"no_scouts"`
	WALKeepMB    int           `yaml:"wal_keep_mb"`
	Data         Data          `yaml:"data"`
	Reads        Reads         `yaml:"reads"`
	Writes       Writes        `yaml:"writes"`
	Lookups      *Lookups      `yaml:"lookups"`
	Watches      *Watches      `yaml:"watches"`
	Transactions *Transactions `yaml:"transactions"`
	Sessions     Sessions      `yaml:"sessions"`
	Phases       []Phase       `yaml:"phases"`
	Faults       []Fault       `yaml:"faults"`
	RandomFaults *RandomFaults `yaml:"random_faults"`
	Expect       []Expect      `yaml:"expect"`
}

// Timeout is the deadline of a read.
func (w *Workload) Timeout() time.Duration { return Seconds(w.TimeoutMS / 1000).Duration() }

// CopiesThatFit is how many copies of the active rows CacheMB has room for.
func (w *Workload) CopiesThatFit(nodes int) placement.Copies {
	// Beside the rows' bodies, a copy needs room for their other columns, for bookkeeping and for cold rows.
	const slack = 2
	rowBytes := w.Lookups.bytesPerTrip()
	for _, class := range w.Data.RowBytes {
		rowBytes += class.Share * float64(class.Min+class.Max) / 2
	}
	fit := w.CacheMB * (1 << 20) / max(1, slack*rowBytes*float64(w.Data.Active))
	if fit >= float64(placement.All.Count(nodes)) {
		return placement.All
	}
	return max(placement.Copies(fit), placement.Pair)
}

// RestartsApps reports whether any fault may be an apps_restart.
func (w *Workload) RestartsApps() bool {
	drawn := w.RandomFaults != nil && slices.Contains(w.RandomFaults.Kinds, AppsRestart)
	return drawn || slices.ContainsFunc(w.Faults, func(f Fault) bool { return f.Do == AppsRestart })
}

// StoreSettings are those of PostgreSQL's that the workload decides.
func (w *Workload) StoreSettings() map[string]string {
	return map[string]string{"wal_keep_size": strconv.Itoa(w.WALKeepMB)}
}

// Churn says which rank a new row takes.
type Churn string

const (
	// ChurnRandom gives a new row a random rank.
	ChurnRandom Churn = "random"
	// ChurnLatest gives a new row the first rank, and moves the rest down.
	ChurnLatest Churn = "latest"
)

// Data describes a shard's rows. The three counts are scaled.
type Data struct {
	Active   int         `yaml:"active"`
	Cold     int         `yaml:"cold"`
	Absent   int         `yaml:"absent"`
	Churn    Churn       `yaml:"churn"`
	RowBytes []SizeClass `yaml:"row_bytes"`
}

// SizeClass is a share of the rows, whose bodies have Min to Max bytes.
type SizeClass struct {
	Share float64 `yaml:"share"`
	Min   int     `yaml:"min"`
	Max   int     `yaml:"max"`
}

// Reads describes the read load. Rate is scaled.
type Reads struct {
	Rate        float64 `yaml:"rate"`
	Zipf        float64 `yaml:"zipf"`
	ColdShare   float64 `yaml:"cold_share"`
	AbsentShare float64 `yaml:"absent_share"`
	MultiShare  float64 `yaml:"multi_share"`
	MultiSize   [2]int  `yaml:"multi_size"`
	// ChainShare is the share of keys read by handlers, which each make ChainLength gets in a row.
	ChainShare  float64 `yaml:"chain_share"`
	ChainLength int     `yaml:"chain_length"`
	// StrictShare is the share of all reads that are strict single gets.
	StrictShare float64 `yaml:"strict_share"`
	// Retries is how often a refused read is sent again.
	Retries int `yaml:"retries"`
}

// Writes describes the write load. Rate is scaled.
type Writes struct {
	Rate        float64 `yaml:"rate"`
	Zipf        float64 `yaml:"zipf"`
	InsertShare float64 `yaml:"insert_share"`
	DeleteShare float64 `yaml:"delete_share"`
	BodyShare   float64 `yaml:"body_share"`
}

// Sessions describes the use of tokens. Count is scaled.
type Sessions struct {
	Count           int     `yaml:"count"`
	TokenShare      float64 `yaml:"token_share"`
	RepeatShare     float64 `yaml:"repeat_share"`
	AfterWriteShare float64 `yaml:"after_write_share"`
	// BusyShare is the share of calls in sessions that go to the busy ones, of which each shard adds one.
	BusyShare float64 `yaml:"busy_share"`
}

// Phase changes the load for a while. HotReads, HotWrites and ScanReads are scaled.
type Phase struct {
	At Seconds `yaml:"at_s"`
	// For is zero for a phase that lasts to the end.
	For Seconds `yaml:"for_s"`
	// Shards is empty for all.
	Shards    []int   `yaml:"shards"`
	ReadsX    float64 `yaml:"reads_x"`
	WritesX   float64 `yaml:"writes_x"`
	Ramp      Seconds `yaml:"ramp_s"`
	HotReads  float64 `yaml:"hot_reads"`
	HotWrites float64 `yaml:"hot_writes"`
	ScanReads float64 `yaml:"scan_reads"`
	Shift     float64 `yaml:"shift"`
}

// Covers reports whether the phase acts on a shard.
func (p Phase) Covers(shard int) bool { return len(p.Shards) == 0 || slices.Contains(p.Shards, shard) }

// Active reports whether the phase is in force at t.
func (p Phase) Active(t Seconds) bool { return t >= p.At && (p.For == 0 || t < p.At+p.For) }

// Factor returns how far the ramp has taken a rate factor x at t, while the phase is active.
func (p Phase) Factor(x float64, t Seconds) float64 {
	if t >= p.At+p.Ramp {
		return x
	}
	return 1 + (x-1)*float64((t-p.At)/p.Ramp)
}

// Expect limits the outcome of the reads that are due in a window. A nil limit is not checked.
type Expect struct {
	From Seconds `yaml:"from_s"`
	// To is zero for the end.
	To           Seconds  `yaml:"to_s"`
	Shards       []int    `yaml:"shards"`
	ExceptShards []int    `yaml:"except_shards"`
	MinAbsorbed  *float64 `yaml:"min_absorbed"`
	MaxRefused   *float64 `yaml:"max_refused"`
	P50MS        *float64 `yaml:"p50_ms"`
	P99MS        *float64 `yaml:"p99_ms"`
	MaxMS        *float64 `yaml:"max_ms"`
	MultiP99MS   *float64 `yaml:"multi_p99_ms"`
}

// Covers reports whether a shard's reads count.
func (e Expect) Covers(shard int) bool {
	return (len(e.Shards) == 0 || slices.Contains(e.Shards, shard)) && !slices.Contains(e.ExceptShards, shard)
}

// Scaled returns a copy with every scaled value multiplied. No count falls to zero.
func (w *Workload) Scaled(scale float64) *Workload {
	s := *w
	s.Phases, s.Faults = slices.Clone(w.Phases), slices.Clone(w.Faults)
	counts := []*int{&s.OriginLimit, &s.Data.Active, &s.Data.Cold, &s.Data.Absent, &s.Sessions.Count}
	rates := []*float64{&s.CacheMB, &s.Reads.Rate, &s.Writes.Rate}
	if w.Transactions != nil {
		t := *w.Transactions
		s.Transactions, counts, rates = &t, append(counts, &t.Groups), append(rates, &t.Writes, &t.Snapshots, &t.Causal, &t.MultiGets)
	}
	for i := range s.Phases {
		rates = append(rates, &s.Phases[i].HotReads, &s.Phases[i].HotWrites, &s.Phases[i].ScanReads)
	}
	if w.Watches != nil {
		s.Watches = new(*w.Watches)
		counts = append(counts, &s.Watches.Count)
	}
	for i := range s.Faults {
		counts = append(counts, &s.Faults[i].Rows)
	}
	for _, count := range counts {
		if *count > 0 {
			*count = max(1, int(math.Round(float64(*count)*scale)))
		}
	}
	for _, rate := range rates {
		*rate *= scale
	}
	return &s
}
