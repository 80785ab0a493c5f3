package flaw

// The flaws of reading look-ups.
const (
	OwnKey      Flaw = "own-key"      // a token's part binds only the key that it names, though a look-up has the same rows
	ListToken   Flaw = "list-token"   // a session remembers nothing of a list, as if only rows had versions
	ListAbsence Flaw = "list-absence" // a list outlives what drops its table's absences
)
