package rollout

import (
	"fmt"
	"slices"
	"strings"
)

// Stats counts what a Rollout has done since New.
type Stats struct {
	// Each read is in one of these. FellBack and Failed are those that Freshet failed, with and without a fallback.
	FromQuery, FromFreshet, FellBack, Failed uint64

	// Equal counts the sampled reads for which both sides gave the same answer. Every other one ends in one of the counts below.
	Equal uint64
	// Late says that Freshet gave the query's answer within 2 s.
	Late uint64
	// Ahead says that the query gave Freshet's answer later: a write came between the two, or a replica lagged.
	Ahead uint64
	// Wrong says that a field stayed apart for longer than timing can explain, or that the key, table or Go type cannot be read at all.
	Wrong uint64
	// Refused says that Freshet failed with an error that may pass.
	Refused uint64
	// Undecided says that the answers differed, but the row changed too fast to match them, or too many differences
	// were being followed, or that key's already was. A query that fails in the background counts here too.
	Undecided uint64
	// Skipped says that there was no comparison, since too many were under way.
	Skipped uint64

	// Examples has the latest wrong comparison for each table and set of fields, up to 32.
	Examples []Mismatch
	// LastError is the text of the latest error of Freshet, or of a query in the background.
	LastError string
}

// Stats returns the counts so far.
func (r *Rollout) Stats() Stats {
	s := r.shadow.snapshot()
	s.FromQuery, s.FromFreshet, s.FellBack, s.Failed = r.fromQuery.Load(), r.fromFreshet.Load(), r.fellBack.Load(), r.failed.Load()
	return s
}

// String has the counts in one line.
func (s Stats) String() string {
	return fmt.Sprintf("reads: %d from the query, %d from Freshet, %d fell back, %d failed; "+
		"sample: %d equal, %d late, %d ahead, %d wrong, %d refused, %d undecided, %d skipped",
		s.FromQuery, s.FromFreshet, s.FellBack, s.Failed, s.Equal, s.Late, s.Ahead, s.Wrong, s.Refused, s.Undecided, s.Skipped)
}

// Mismatch is a comparison that counted as wrong. It has values from your rows, so mind where you log it.
type Mismatch struct {
	Key string
	// Fields are the first 8 that stayed apart, as they were in the sampled read.
	Fields []Difference
	// Problem, in their place, is why Freshet's answer could not be read or decoded.
	Problem string
}

// Difference is one field of a Mismatch.
type Difference struct {
	// Field is such as "Fare", or "[2].Fare" in a list. It is empty for the answer as a whole.
	Field string
	// Query and Freshet are the two values, cut to 200 characters.
	Query, Freshet string
}

func (m Mismatch) String() string {
	var parts []string
	for _, d := range m.Fields {
		subject := d.Field
		if subject == "" {
			subject = "the answer"
		}
		parts = append(parts, fmt.Sprintf("%s has %s from the query, and %s from Freshet", subject, d.Query, d.Freshet))
	}
	return fmt.Sprintf("%q: %s%s", m.Key, m.Problem, strings.Join(parts, "; "))
}

// resembles reports whether two mismatches are likely to come of one mistake.
func (m Mismatch) resembles(other Mismatch) bool {
	table, _, _ := strings.Cut(m.Key, ":")
	otherTable, _, _ := strings.Cut(other.Key, ":")
	return table == otherTable && slices.EqualFunc(m.Fields, other.Fields, func(a, b Difference) bool { return a.Field == b.Field })
}
