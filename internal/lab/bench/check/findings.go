package check

// Promise names something that a run can violate.
type Promise string

// The promises.
const (
	ReadYourWrites   Promise = "read_your_writes"
	MonotonicReads   Promise = "monotonic_reads"
	BoundedStaleness Promise = "bounded_staleness"
	NeverWritten     Promise = "never_written"
	StrictRead       Promise = "strict_read"
	Linearizability  Promise = "linearizability"
	TornSnapshot     Promise = "torn_snapshot"
	CausalReads      Promise = "causal_reads"
	FalseLoss        Promise = "false_loss"
	OriginLimit      Promise = "origin_limit"
	TierWrite        Promise = "tier_write"
)

// examplesKept is how many violations of each promise are described. The rest are only counted.
const examplesKept = 5

// Findings is a verdict on the promises. Its zero value is a clean one.
type Findings struct {
	Counts   map[Promise]int      `json:"counts,omitempty"`
	Examples map[Promise][]string `json:"examples,omitempty"`
	// Linearized counts the strict reads that passed Porcupine, and Undecided those it gave up on.
	Linearized int `json:"linearized_reads"`
	Undecided  int `json:"undecided_reads"`
	// HandedOver counts the reads by sessions that had come from another generator.
	HandedOver int `json:"handed_over_reads"`
	// Lookups counts the answers of each look-up that were judged.
	Lookups map[string]int64 `json:"lookups,omitempty"`
	// LostRows counts the rows of which a failover discarded a write, and ToldLost the sessions that got LOST.
	LostRows int `json:"lost_rows"`
	ToldLost int `json:"sessions_told_lost"`
}

// Add records one violation.
func (f *Findings) Add(broken Promise, example string) { f.add(broken, 1, example) }

// Merge adds another verdict to f.
func (f *Findings) Merge(other Findings) {
	for broken, count := range other.Counts {
		f.add(broken, count, other.Examples[broken]...)
	}
	for name, count := range other.Lookups {
		f.addLookups(name, count)
	}
	f.Linearized += other.Linearized
	f.HandedOver += other.HandedOver
	f.LostRows += other.LostRows
	f.ToldLost += other.ToldLost
	f.Undecided += other.Undecided
}

// Total returns the number of violations.
func (f *Findings) Total() int {
	total := 0
	for _, count := range f.Counts {
		total += count
	}
	return total
}

func (f *Findings) addLookups(name string, count int64) {
	if f.Lookups == nil {
		f.Lookups = map[string]int64{}
	}
	f.Lookups[name] += count
}

func (f *Findings) add(broken Promise, count int, examples ...string) {
	if f.Counts == nil {
		f.Counts, f.Examples = map[Promise]int{}, map[Promise][]string{}
	}
	f.Counts[broken] += count
	room := examplesKept - len(f.Examples[broken])
	f.Examples[broken] = append(f.Examples[broken], examples[:min(room, len(examples))]...)
}
