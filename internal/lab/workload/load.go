package workload

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"reflect"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/freshet/freshet/internal/config/yamlhint"
)

// Load reads and checks a workload file.
func Load(path string) (*Workload, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read workload: %w", err)
	}
	w, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return w, nil
}

// Parse reads and checks the text of a workload. Its faults come back in order of time.
func Parse(text []byte) (*Workload, error) {
	var root yaml.Node
	if err := yaml.Unmarshal(text, &root); err != nil {
		return nil, yamlhint.Explain(text, err)
	}
	if root.IsZero() {
		return nil, errors.New("the workload is empty; start from a copy of workloads/tramline.yaml")
	}
	var w Workload
	if err := root.Decode(&w); err != nil {
		return nil, err
	}
	slices.SortStableFunc(w.Faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	if err := w.check(); err != nil {
		return nil, err
	}
	return &w, nil
}

// Set returns the text of a workload with another value for one of its own keys, and checks it.
func Set[T int | float64 | bool](text []byte, key string, value T) ([]byte, error) {
	var root yaml.Node
	if err := yaml.Unmarshal(text, &root); err != nil || root.IsZero() {
		return nil, cmp.Or(err, errors.New("the workload is empty"))
	}
	var pairs []*yaml.Node
	for pair := range slices.Chunk(root.Content[0].Content, 2) {
		if pair[0].Value != key {
			pairs = append(pairs, pair...)
		}
	}
	root.Content[0].Content = append(pairs, &yaml.Node{Kind: yaml.ScalarNode, Value: key}, &yaml.Node{Kind: yaml.ScalarNode, Value: fmt.Sprint(value)})
	text, err := yaml.Marshal(&root)
	if err == nil {
		_, err = Parse(text)
	}
	if err != nil {
		return nil, fmt.Errorf("with %s at %v: %w", key, value, err)
	}
	return text, nil
}

// keys lists the keys of a mapping, separated by spaces.
type keys struct{ required, optional string }

// check examines a mapping that is to be decoded into the given struct type.
func (k keys) check(y *yaml.Node, what string, into reflect.Type) error {
	if y.Kind != yaml.MappingNode {
		return fmt.Errorf("line %d: %s must be a mapping of keys to values", y.Line, what)
	}
	missing, allowed := strings.Fields(k.required), strings.Fields(k.required+" "+k.optional)
	for pair := range slices.Chunk(y.Content, 2) {
		key, value := pair[0], pair[1]
		if !slices.Contains(allowed, key.Value) {
			return fmt.Errorf("line %d: %s has no key %q; its keys are %s", key.Line, what, key.Value, strings.Join(allowed, ", "))
		}
		if err := checkNumbers(key.Value, value, into); err != nil {
			return err
		}
		if value.Tag != "!!null" && (value.Kind != yaml.SequenceNode || len(value.Content) > 0) {
			missing = slices.DeleteFunc(missing, func(name string) bool { return name == key.Value })
		}
	}
	if len(missing) > 0 {
		return fmt.Errorf("line %d: %s needs %s", y.Line, what, strings.Join(missing, " and "))
	}
	return nil
}

func decode[T any](y *yaml.Node, into *T, what string, k keys) error {
	if err := k.check(y, what, reflect.TypeFor[T]()); err != nil {
		return err
	}
	return y.Decode(into)
}

// UnmarshalYAML checks the keys and fills in defaults.
func (w *Workload) UnmarshalYAML(y *yaml.Node) error {
	type plain Workload
	w.TimeoutMS, w.WALKeepMB = 1000, 256
	// A fault on its own needs no time, so only here can its absence be refused.
	var listed struct{ Faults []yaml.Node }
	if y.Decode(&listed) == nil {
		for _, fault := range listed.Faults {
			var timed struct {
				At *Seconds `yaml:"at_s"`
			}
			if fault.Decode(&timed) == nil && timed.At == nil {
				return fmt.Errorf("line %d: a fault needs at_s", fault.Line)
			}
		}
	}
	return decode(y, (*plain)(w), "a workload", keys{
		"name seed warmup_s duration_s min_shards min_nodes origin_limit cache_mb data reads writes sessions",
		"timeout_ms hedge_after_ms shared_cpus save_rows no_scouts wal_keep_mb peer_round_trip_ms copies lookups watches transactions phases faults random_faults expect",
	})
}

// UnmarshalYAML checks the keys and fills in defaults.
func (d *Data) UnmarshalYAML(y *yaml.Node) error {
	type plain Data
	d.Churn = ChurnRandom
	return decode(y, (*plain)(d), "data", keys{"active cold absent row_bytes", "churn"})
}

// UnmarshalYAML checks the keys.
func (c *SizeClass) UnmarshalYAML(y *yaml.Node) error {
	type plain SizeClass
	return decode(y, (*plain)(c), "a class of row_bytes", keys{"share min max", ""})
}

// UnmarshalYAML checks the keys and fills in defaults.
func (r *Reads) UnmarshalYAML(y *yaml.Node) error {
	type plain Reads
	r.ChainLength = 3
	return decode(y, (*plain)(r), "reads", keys{"rate zipf", "cold_share absent_share multi_share multi_size chain_share chain_length strict_share retries"})
}

// UnmarshalYAML checks the keys and fills in defaults.
func (w *Writes) UnmarshalYAML(y *yaml.Node) error {
	type plain Writes
	w.BodyShare = 1
	return decode(y, (*plain)(w), "writes", keys{"rate zipf", "insert_share delete_share body_share"})
}

// UnmarshalYAML checks the keys and fills in defaults.
func (s *Sessions) UnmarshalYAML(y *yaml.Node) error {
	type plain Sessions
	s.BusyShare = 0.01
	return decode(y, (*plain)(s), "sessions", keys{"count token_share", "repeat_share after_write_share busy_share"})
}

// UnmarshalYAML checks the keys and fills in defaults.
func (p *Phase) UnmarshalYAML(y *yaml.Node) error {
	type plain Phase
	p.ReadsX, p.WritesX = 1, 1
	return decode(y, (*plain)(p), "a phase", keys{"at_s", "for_s shards reads_x writes_x ramp_s hot_reads hot_writes scan_reads shift"})
}

// UnmarshalYAML checks the keys.
func (e *Expect) UnmarshalYAML(y *yaml.Node) error {
	type plain Expect
	return decode(y, (*plain)(e), "an expect", keys{"", "from_s to_s shards except_shards min_absorbed max_refused p50_ms p99_ms max_ms multi_p99_ms"})
}

// problems collects the rules that a workload breaks.
type problems []error

func (p *problems) unless(holds bool, format string, args ...any) {
	if !holds {
		*p = append(*p, fmt.Errorf(format, args...))
	}
}

// check applies the rules that span several keys.
func (w *Workload) check() error {
	const slack = 1e-9
	var p problems
	r, s, d := w.Reads, w.Sessions, w.Data
	p.unless(w.Duration > 0 && w.TimeoutMS > 0, "duration_s and timeout_ms must be above 0")
	p.unless(w.OriginLimit > 0 && w.CacheMB > 0, "origin_limit and cache_mb must be above 0")
	p.unless(d.Active > 0 && s.Count > 0 && r.Rate > 0, "data.active, sessions.count and reads.rate must be above 0")
	p.unless(d.Churn == ChurnRandom || d.Churn == ChurnLatest, "data.churn is %q; use random or latest", d.Churn)
	p.unless(d.Cold > 0 || r.ColdShare == 0, "reads.cold_share needs data.cold above 0")
	p.unless(d.Absent > 0 || r.AbsentShare+w.Writes.InsertShare == 0, "reads.absent_share and writes.insert_share need data.absent above 0")
	p.unless(r.ColdShare+r.AbsentShare <= 1+slack, "reads.cold_share and absent_share add up to more than 1")
	p.unless(w.Writes.InsertShare+w.Writes.DeleteShare <= 1+slack, "writes.insert_share and delete_share add up to more than 1")
	p.unless(r.MultiShare == 0 || r.MultiSize[0] >= 1 && r.MultiSize[0] <= r.MultiSize[1], "reads.multi_share needs multi_size: [min, max], from 1")
	p.unless(s.RepeatShare+s.AfterWriteShare <= s.TokenShare+slack, "sessions.token_share must include repeat_share and after_write_share")
	p.unless(r.ChainLength >= 1, "reads.chain_length must be at least 1")
	p.unless(r.MultiShare+r.ChainShare+r.StrictShare+s.RepeatShare+s.AfterWriteShare <= 1+slack, "multi_share, chain_share, strict_share, repeat_share and after_write_share add up to more than 1")
	p.unless(s.AfterWriteShare*r.Rate <= w.Writes.Rate+slack, "sessions.after_write_share asks for more reads than there are writes")
	if t := w.Transactions; t != nil {
		p.unless(t.Groups >= 1 && t.Rows >= 2 && t.Rows <= 1024, "transactions needs at least 1 of groups, and 2 to 1,024 rows")
		p.unless(!w.RestartsApps(), "transactions cannot be counted through an apps_restart")
	}
	if l := w.Lookups; l != nil {
		p.unless(l.Share() <= 1+slack, "the shares of lookups add up to more than 1")
		p.unless(leastLimit <= l.Limit && l.Limit <= mostLimit, "lookups.limit is %d; use %d to %d", l.Limit, leastLimit, mostLimit)
	}
	var total float64
	for _, class := range d.RowBytes {
		p.unless(class.Min <= class.Max, "a class of data.row_bytes has min %d above max %d", class.Min, class.Max)
		total += class.Share
	}
	p.unless(math.Abs(total-1) < 1e-6, "the shares of data.row_bytes add up to %g, not 1", total)
	for _, phase := range w.Phases {
		p.unless(phase.At < w.Duration, "the phase at %g s starts after the end", phase.At)
		p.unless(d.Cold > 0 || phase.HotReads+phase.HotWrites+phase.ScanReads+phase.Shift == 0, "the phase at %g s needs data.cold above 0", phase.At)
	}
	widened := map[int]bool{}
	for _, f := range w.Faults {
		p.unless(f.At < w.Duration, "%s at %g s starts after the end", f.Do, f.At)
		for _, shard := range f.Shards {
			p.unless(f.Do != AddColumn || !widened[shard], "%s at %g s: shard %d has the column already", f.Do, f.At, shard)
			widened[shard] = widened[shard] || f.Do == AddColumn
		}
	}
	for _, e := range w.Expect {
		p.unless(e.To <= w.Duration && e.From < cmp.Or(e.To, w.Duration), "the expect from %g s to %g s is not a window within the run", e.From, e.To)
	}
	return errors.Join(p...)
}

// Fits checks that a cluster is large enough for the workload and has everything it names.
func (w *Workload) Fits(shards, nodes int) error {
	if shards < max(1, w.MinShards) || nodes < max(1, w.MinNodes) {
		return fmt.Errorf("workload %s needs at least %d shards and %d nodes, not %d and %d", w.Name, max(1, w.MinShards), max(1, w.MinNodes), shards, nodes)
	}
	var p problems
	var named []int
	for _, phase := range w.Phases {
		named = append(named, phase.Shards...)
	}
	for _, e := range w.Expect {
		named = slices.Concat(named, e.Shards, e.ExceptShards)
	}
	for _, f := range w.Faults {
		named = slices.Concat(named, f.Shards, []int{f.Shard, f.ToShard})
		p.unless(int(f.Node) < nodes, "%s at %g s: there are only %d nodes, numbered from 0", f, f.At, nodes)
		if f.Do == NodeAdd {
			nodes++
		}
	}
	highest := slices.Max(append(named, 0))
	p.unless(highest < shards, "the workload names shard %d, but there are only %d shards, numbered from 0", highest, shards)
	return errors.Join(p...)
}
