package workload

import "go.yaml.in/yaml/v3"

// Lookups gives each trip some stops, and says which shares of all reads look those up.
type Lookups struct {
	KeyShare   float64 `yaml:"key_share"`
	WhereShare float64 `yaml:"where_share"`
	OrderShare float64 `yaml:"order_share"`
	// Limit is the length of the ordered list.
	Limit int `yaml:"limit"`
}

const (
	// PlaceBytes is the mean size of a stop's text.
	PlaceBytes = 64

	// A limit below the least could leave out every stop that has changed lately, by which the checker dates a list.
	leastLimit, mostLimit = 3, 100
)

// Share is that of all look-ups together.
func (l *Lookups) Share() float64 { return l.KeyShare + l.WhereShare + l.OrderShare }

// bytesPerTrip estimates the size of a loaded trip's look-ups. There may be none.
func (l *Lookups) bytesPerTrip() float64 {
	if l == nil {
		return 0
	}
	const stopBytes, nextAndOpen, fullness = PlaceBytes + 85, 3, 0.65
	return stopBytes * (nextAndOpen + fullness*float64(l.Limit))
}

// UnmarshalYAML checks the keys and fills in defaults.
func (l *Lookups) UnmarshalYAML(y *yaml.Node) error {
	type plain Lookups
	l.Limit = 10
	return decode(y, (*plain)(l), "lookups", keys{"", "key_share where_share order_share limit"})
}
