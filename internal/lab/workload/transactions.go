package workload

import "go.yaml.in/yaml/v3"

// Transactions adds groups of rows. Each commit writes all of one group, and each call reads all of one.
type Transactions struct {
	// Groups and the rates but HotWrites are scaled. Rates count commits and calls, not rows.
	Groups    int     `yaml:"groups"`
	Rows      int     `yaml:"rows"`
	Zipf      float64 `yaml:"zipf"`
	Writes    float64 `yaml:"writes"`
	HotWrites float64 `yaml:"hot_writes"`
	Snapshots float64 `yaml:"snapshots"`
	Causal    float64 `yaml:"causal"`
	MultiGets float64 `yaml:"multi_gets"`
	// A nil limit is not checked.
	MaxRefused  *float64 `yaml:"max_refused"`
	MinOneRound *float64 `yaml:"min_one_round"`
}

// UnmarshalYAML checks the keys and fills in defaults.
func (t *Transactions) UnmarshalYAML(y *yaml.Node) error {
	type plain Transactions
	t.Rows = 4
	return decode(y, (*plain)(t), "transactions", keys{"groups zipf writes", "rows hot_writes snapshots causal multi_gets max_refused min_one_round"})
}
