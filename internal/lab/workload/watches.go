package workload

import "go.yaml.in/yaml/v3"

// Watches keeps watchers on each shard's active rows, and limits how they fare. Count is scaled, and a nil limit is not checked.
type Watches struct {
	Count int `yaml:"count"`
	// Lifetime is the mean time until a watcher turns to another row. With zero, none does.
	Lifetime Seconds `yaml:"lifetime_s"`

	P50MS    *float64 `yaml:"p50_ms"`
	P99MS    *float64 `yaml:"p99_ms"`
	MaxLapse *float64 `yaml:"max_lapse_s"`
}

// UnmarshalYAML checks the keys.
func (w *Watches) UnmarshalYAML(y *yaml.Node) error {
	type plain Watches
	return decode(y, (*plain)(w), "watches", keys{"count", "lifetime_s p50_ms p99_ms max_lapse_s"})
}

// NodeMB is the watch_memory with which the nodes can hold all the watches while one of them is down. Nil needs none.
func (w *Watches) NodeMB(shards, nodes int) int {
	const bytesPerWatch = 600
	if w == nil {
		return 0
	}
	return 1 + (w.Count*shards*bytesPerWatch/max(1, nodes-1))>>20
}
