package pgproxy

import (
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

// Step is the precision with which reads are timed.
const Step = 10 * time.Millisecond

// Audit is a record of what the tier did to one shard. It is safe for concurrent use.
type Audit struct {
	// Lists may be set before the first use.
	Lists []List
	// Only, if set by then, leaves out the rows that lack these bytes.
	Only  []byte
	table *regexp.Regexp

	mu sync.Mutex
	// These are indexed by the Steps since 1970.
	reads, surcharge map[int64]int
	writes           map[string]bool
}

// List is a statement that reads any number of a table's rows for one key. It counts as Weight keys towards the origin limit.
type List struct {
	Statement *regexp.Regexp
	Weight    int
}

// NewAudit returns an empty record that counts reads of the named tables, whose names are plain words.
func NewAudit(tables ...string) *Audit {
	return &Audit{
		table:     regexp.MustCompile(`(?i)\b(` + strings.Join(tables, "|") + `)\b`),
		reads:     map[int64]int{},
		surcharge: map[int64]int{},
		writes:    map[string]bool{},
	}
}

// Reads returns, by Unix second, how many rows came back from statements that read the table.
// A fill returns one row for each key that it looked up, found or not. All the rows of a List count as one.
func (a *Audit) Reads() map[int64]int {
	a.mu.Lock()
	defer a.mu.Unlock()
	bySecond := map[int64]int{}
	for step, rows := range a.reads {
		bySecond[step/int64(time.Second/Step)] += rows
	}
	return bySecond
}

// Steps returns the same count for each Step of a period, which starts on one.
func (a *Audit) Steps(from, to time.Time) []int64 { return a.steps(a.reads, from, to) }

// Surcharge returns, for each such Step, what the Lists weighed beyond one key each. It is nil if there are none.
func (a *Audit) Surcharge(from, to time.Time) []int64 {
	if a.Lists == nil {
		return nil
	}
	return a.steps(a.surcharge, from, to)
}

func (a *Audit) steps(counts map[int64]int, from, to time.Time) (rows []int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for step := stepOf(from); step < stepOf(to); step++ {
		rows = append(rows, int64(counts[step]))
	}
	return rows
}

func stepOf(t time.Time) int64 { return t.UnixNano() / int64(Step) }

// Writes lists the kinds of statement by which the tier wrote, or asked for a transaction id.
func (a *Audit) Writes() []string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Sorted(maps.Keys(a.writes))
}

func (a *Audit) read(rows, surcharge int) {
	step := stepOf(time.Now())
	a.mu.Lock()
	defer a.mu.Unlock()
	a.reads[step] += rows
	if surcharge > 0 {
		a.surcharge[step] += surcharge
	}
}

func (a *Audit) wrote(what string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.writes[what] = true
}

var (
	// A catalog query names the table only inside string literals, as in 'trips'::regclass.
	notCode = regexp.MustCompile(`(?s)\b[eE]'(?:[^'\\]|\\.|'')*'|'[^']*'|--[^\n]*|/\*.*?\*/`)
	// SQL's prepared statements share their names with the protocol's.
	prepareOrExecute = regexp.MustCompile(`(?i)^(PREPARE|EXECUTE)\s+"?(\w+)`)
	takesXID         = regexp.MustCompile(`(?i)\b(pg_current_xact_id|txid_current|pg_logical_emit_message)\s*\(`)
	writingTag       = regexp.MustCompile(`^(INSERT|UPDATE|DELETE|MERGE|TRUNCATE|CREATE|ALTER|DROP|GRANT|REVOKE)\b`)
)

// statements splits SQL text, and leaves out its literals and comments.
func statements(sql string) []string {
	var list []string
	for statement := range strings.SplitSeq(notCode.ReplaceAllString(sql, " "), ";") {
		if statement = strings.TrimSpace(statement); statement != "" {
			list = append(list, statement)
		}
	}
	return list
}
