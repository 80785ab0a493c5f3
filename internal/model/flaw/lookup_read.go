package flaw

// The flaws of reading look-ups.
const (
	OwnKey      Flaw = "own-key"      // a token's part binds only the key that it names, though a look-up has the same rows
	ListAbsence Flaw = "list-absence" // a list outlives what drops its table's absences
)
