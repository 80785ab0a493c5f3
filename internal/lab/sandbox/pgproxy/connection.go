package pgproxy

import (
	"bytes"
	"slices"
	"strings"
	"sync"
)

// expectation is something that the server still has to answer.
type expectation struct {
	// weight is that of the statement's next row. A list has one only until its first.
	weight  int
	isList  bool
	isReady bool
}

var (
	otherRows = expectation{}              // a statement that does not read the table
	tableRows = expectation{weight: 1}     // a statement that does
	ready     = expectation{isReady: true} // the ReadyForQuery that ends a query or a pipeline
)

// connection matches one connection's replies to its statements, which may be pipelined.
type connection struct {
	audit *Audit

	mu       sync.Mutex
	prepared map[string]expectation
	portals  map[string]expectation
	pending  []expectation
}

func newSession(audit *Audit) *connection {
	return &connection{audit: audit, prepared: map[string]expectation{}, portals: map[string]expectation{}}
}

// request notes what the client sends, before the server can answer it.
func (s *connection) request(messages batch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for kind, body := range messages.all() {
		first, rest, _ := bytes.Cut(body, []byte{0})
		second, _, _ := bytes.Cut(rest, []byte{0})
		switch kind {
		case 'Q': // Query: text
			for _, statement := range statements(string(first)) {
				s.pending = append(s.pending, s.classify(statement))
			}
			s.pending = append(s.pending, ready)
		case 'P': // Parse: name, text
			s.prepared[string(first)] = s.classify(strings.Join(statements(string(second)), ";"))
		case 'B': // Bind: portal, statement
			s.portals[string(first)] = s.prepared[string(second)]
		case 'E': // Execute: portal
			s.pending = append(s.pending, s.portals[string(first)])
		case 'S': // Sync
			s.pending = append(s.pending, ready)
		}
	}
}

func (s *connection) classify(statement string) expectation {
	if call := takesXID.FindStringSubmatch(statement); call != nil {
		s.audit.wrote(call[1])
	}
	rows := otherRows
	if s.audit.table.MatchString(statement) {
		rows = tableRows
		for _, list := range s.audit.Lists {
			if list.Statement.MatchString(statement) {
				rows = expectation{weight: list.Weight, isList: true}
			}
		}
	}
	if match := prepareOrExecute.FindStringSubmatch(statement); match != nil {
		if strings.EqualFold(match[1], "EXECUTE") {
			return s.prepared[match[2]]
		}
		s.prepared[match[2]] = rows
	}
	return rows
}

// reply counts the table's rows in what the server sends.
func (s *connection) reply(messages batch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	rows, weight := 0, 0
	for kind, body := range messages.all() {
		if len(s.pending) == 0 {
			break
		}
		switch kind {
		case 'D', 'd': // DataRow, CopyData
			statement := &s.pending[0]
			if statement.weight > 0 && bytes.Contains(body, s.audit.Only) {
				rows, weight = rows+1, weight+statement.weight
			}
			if statement.isList {
				statement.weight = 0
			}
		case 'C', 's', 'I': // CommandComplete, PortalSuspended, EmptyQueryResponse
			if tag := writingTag.Find(body); tag != nil {
				s.audit.wrote(string(tag))
			}
			if s.pending[0] != ready {
				s.pending = s.pending[1:]
			}
		case 'Z': // ReadyForQuery, which also settles the statements that an error skipped
			s.pending = s.pending[slices.Index(s.pending, ready)+1:]
		}
	}
	if rows > 0 {
		s.audit.read(rows, weight-rows)
	}
}
