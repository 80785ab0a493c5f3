// Package report turns what a run recorded into figures and a verdict.
//
// A Record holds only counts, so the records of several machines add up to the record of the whole
// run, and Judge gives the same verdict wherever it is called.
package report

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/lab/bench/check"
	"github.com/freshet/freshet/internal/lab/bench/trips"
	"github.com/freshet/freshet/internal/lab/workload"
	"github.com/freshet/freshet/internal/model/placement"
)

// Run identifies a run. All its parts state the same.
type Run struct {
	// Workload is the text of the file.
	Workload   string  `json:"workload"`
	Scale      float64 `json:"scale"`
	Shards     int     `json:"shards"`
	Nodes      int     `json:"nodes"`
	Generators int     `json:"generators"`
	// Copies is the nodes' setting.
	Copies placement.Copies `json:"copies,omitempty"`
	// Local says that applications read their nodes' memory.
	Local bool `json:"local,omitempty"`
	// Async says that writes are acknowledged before a replica has them.
	Async bool `json:"async,omitempty"`
	// Hosts counts the machines that run members or nodes. It is zero in a sandbox.
	Hosts int `json:"hosts"`
	// Zero is the whole second of Unix time at which warm-up ends.
	Zero int64 `json:"zero_unix"`
	// ClockError is the most that any machine's clock is off. It is zero on a single machine.
	ClockError time.Duration `json:"clock_error_ns"`
}

// Scaled returns the workload at the run's scale.
func (r Run) Scaled() (*workload.Workload, error) {
	w, err := workload.Parse([]byte(r.Workload))
	if err != nil {
		return nil, err
	}
	if !(r.Scale > 0) || math.IsInf(r.Scale, 0) {
		return nil, fmt.Errorf("the scale is %g; it must be above 0", r.Scale)
	}
	w = w.Scaled(r.Scale)
	if rows := r.Shards * (w.Data.Active + w.Data.Cold + w.Data.Absent); rows > trips.MostLoaded {
		return nil, fmt.Errorf("the run has %d trips, and the bench can number %d; lower the scale", rows, trips.MostLoaded)
	}
	return w, w.Fits(r.Shards, r.Nodes)
}

// Record is what one or more parts of a run saw.
type Record struct {
	Run Run `json:"run"`
	// Parts names the generators and hosts that contributed.
	Parts    []string       `json:"parts"`
	Traffic  *Tally         `json:"traffic,omitempty"`
	Groups   Groups         `json:"groups,omitzero"`
	Origin   []OriginReads  `json:"origin,omitempty"`
	Faults   []FaultRun     `json:"faults,omitempty"`
	Findings check.Findings `json:"findings"`
	CPU      CPU            `json:"cpu_s"`
	// LocalReads leaves out warm-up.
	LocalReads LocalShare `json:"local_reads,omitzero"`
	Samples    []Sample   `json:"samples,omitempty"`
	// Problems are reasons why the run proves less than it should. Any one fails it.
	Problems []string `json:"problems,omitempty"`
}

// FaultRun is what became of one entry of the timetable.
type FaultRun struct {
	Index   int              `json:"index"`
	Started workload.Seconds `json:"started_s"`
	Ended   workload.Seconds `json:"ended_s"`
	Error   string           `json:"error,omitempty"`
}

// CPU is processor time, in seconds, spent after warm-up.
type CPU struct {
	// Nodes covers the cache's server processes.
	Nodes float64 `json:"nodes"`
	// Bench covers the process with the client library, the writers and the checker.
	Bench float64  `json:"bench"`
	Store StoreCPU `json:"store"`
}

// StoreCPU covers the processes of PostgreSQL that serve the cache.
type StoreCPU struct {
	Probes   float64 `json:"probes"`
	Decoding float64 `json:"decoding"`
	Fills    float64 `json:"fills"`
	// Writers covers the applications' own backends, which run the interlock and make the tokens.
	Writers float64 `json:"writers"`
}

// Sample is the resource use of a node or a member at one moment.
type Sample struct {
	At          workload.Seconds `json:"at_s"`
	Name        string           `json:"name"`
	RSS         int64            `json:"rss_bytes,omitempty"`
	Goroutines  int              `json:"goroutines,omitempty"`
	Slots       int              `json:"slots,omitempty"`
	RetainedWAL int64            `json:"retained_wal_bytes,omitempty"`
	// Connections counts those of the tier and of its look-aside clients.
	Connections int `json:"connections,omitempty"`
}

// Merge adds up the records of one run.
func Merge(parts []*Record) (*Record, error) {
	if len(parts) == 0 {
		return nil, errors.New("there are no records to merge")
	}
	whole := &Record{Run: parts[0].Run}
	w, err := whole.Run.Scaled()
	if err != nil {
		return nil, err
	}
	whole.Traffic = NewTally(w, whole.Run.Shards)
	for _, part := range parts {
		whole.Run.Generators = max(whole.Run.Generators, part.Run.Generators)
	}
	for _, part := range parts {
		run := part.Run
		if run.Generators == 0 { // A host is not told.
			run.Generators = whole.Run.Generators
		}
		if run != whole.Run {
			return nil, fmt.Errorf("%v and %v are of different runs: give every part the same workload, scale, cluster and start time", parts[0].Parts, part.Parts)
		}
		for _, name := range part.Parts {
			if slices.Contains(whole.Parts, name) {
				return nil, fmt.Errorf("the record of %s is given twice", name)
			}
			whole.Parts = append(whole.Parts, name)
		}
		if err := whole.Traffic.Merge(part.Traffic); err != nil {
			return nil, fmt.Errorf("record of %v: %w", part.Parts, err)
		}
		whole.Origin = append(whole.Origin, part.Origin...)
		whole.Faults = append(whole.Faults, part.Faults...)
		whole.Samples = append(whole.Samples, part.Samples...)
		whole.Problems = append(whole.Problems, part.Problems...)
		whole.Groups.merge(&part.Groups)
		whole.Findings.Merge(part.Findings)
		whole.LocalReads = whole.LocalReads.Add(part.LocalReads)
		whole.CPU.Nodes += part.CPU.Nodes
		whole.CPU.Bench += part.CPU.Bench
		whole.CPU.Store.Probes += part.CPU.Store.Probes
		whole.CPU.Store.Decoding += part.CPU.Store.Decoding
		whole.CPU.Store.Writers += part.CPU.Store.Writers
		whole.CPU.Store.Fills += part.CPU.Store.Fills
	}
	return whole, nil
}
