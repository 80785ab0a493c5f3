package report

// LocalShare counts the keys that Go clients were asked for, and those that they answered from a node's memory.
type LocalShare struct {
	Local int64 `json:"local"`
	All   int64 `json:"all"`
}

// Add returns the sum of two counts.
func (s LocalShare) Add(other LocalShare) LocalShare {
	return LocalShare{s.Local + other.Local, s.All + other.All}
}

// Since returns what has been added to an earlier count.
func (s LocalShare) Since(earlier LocalShare) LocalShare {
	return LocalShare{s.Local - earlier.Local, s.All - earlier.All}
}
