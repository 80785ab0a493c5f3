package commit

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/freshet/freshet/internal/model/token"
)

// commitStep is a part of a commit's query.
type commitStep int

const (
	stepSavepoint commitStep = iota
	stepTicket
	// stepCommit is all of a CommitQuery's statements up to the one that ends the transaction.
	stepCommit
	stepToken
)

// The columns that a reply is read from.
const (
	ticketColumn     = "ticket"
	tokenColumn      = "token"
	durabilityColumn = "durability"
	idColumn         = "id"
	standbysColumn   = "synchronous_standby_names"
)

// commitReply is what the server said to a commit's query.
type commitReply struct {
	// unsent says why there was no query.
	unsent error
	// step is the first that has not completed.
	step commitStep
	// failure is the error of that step.
	failure *pgconn.PgError
	columns []string

	ticket     string
	durability string
	// wrote says that the transaction had an id. That does not show that it logged anything.
	wrote bool
	// warning says why a commit that has happened is not acknowledged. Weakness comes before the commit, which may yet fail.
	warning, weakness string
	committed         bool
	token             string

	// ended says that the commit's own query has. The primary listed synchronous standbys before it, and after it.
	ended, listedBefore, listedAfter bool
}

func (r *commitReply) note(message pgproto3.BackendMessage) {
	if r.ended {
		if row, isRow := message.(*pgproto3.DataRow); isRow {
			r.listedAfter = len(row.Values) == 1 && len(row.Values[0]) > 0
		}
		return
	}
	switch m := message.(type) {
	case *pgproto3.ReadyForQuery:
		r.ended = true
	case *pgproto3.RowDescription:
		r.columns = r.columns[:0]
		for _, field := range m.Fields {
			r.columns = append(r.columns, string(field.Name))
		}
	case *pgproto3.DataRow:
		for i := range min(len(m.Values), len(r.columns)) {
			r.noteValue(r.columns[i], string(m.Values[i]))
		}
	case *pgproto3.NoticeResponse:
		// The warning of a cancelled wait has no code of its own, and its text is in the server's language. Deferred
		// triggers may warn too.
		if m.SeverityUnlocalized != "WARNING" || (m.File != "syncrep.c" && m.Code != weakCommit) {
			return
		} else if m.Code == weakCommit {
			r.weakness = m.Message
		} else if !r.committed {
			r.warning = m.Message
		}
		r.doubtRecord()
	case *pgproto3.CommandComplete:
		tag := string(m.CommandTag)
		if r.step == stepSavepoint || (r.step == stepTicket && strings.HasPrefix(tag, "SELECT")) {
			r.step++
		} else if tag == "COMMIT" {
			r.step, r.committed, r.warning = stepToken, true, cmp.Or(r.warning, r.weakness)
		}
	case *pgproto3.ErrorResponse:
		r.failure = pgconn.ErrorResponseToPgError(m)
		r.doubtRecord()
	}
}

func (r *commitReply) noteValue(column, value string) {
	switch {
	case r.step == stepTicket && column == ticketColumn:
		r.ticket = value
	case r.step == stepTicket && column == durabilityColumn:
		r.durability = value
	case r.step == stepTicket && column == standbysColumn:
		r.listedBefore = value != ""
	case r.step == stepTicket && column == idColumn:
		r.wrote = value != ""
	case r.step == stepToken && column == tokenColumn:
		r.token = value
	}
}

// cover is what the session gains if the verdict is nil.
func (r *commitReply) cover() string { return cmp.Or(r.ticket, r.token) }

// doubtRecord is for when the token's own transaction has not ended well. The write is durable all the same.
func (r *commitReply) doubtRecord() { r.token = token.Unrecorded(r.token) }

// stumbled reports whether a query failed within its savepoint, though nobody asked it to stop.
func (r *commitReply) stumbled() bool {
	return r.step == stepTicket && r.failure != nil && !r.failedWith(interruptedClass)
}

// The SQLSTATEs with which freshet.token refuses a commit of too low a durability, and another shard's key.
const notDurable, notOwned = "55000", "FR002"

// weakCommit is the SQLSTATE of freshet.watch_commit's warning.
const weakCommit = "FR0W0"

const duplicateCursor = "42P03"

// rolledBackClass starts the SQLSTATEs on which applications repeat a transaction. After the commit
// they are about the token's statement, and errors.As must not find them.
const rolledBackClass = "40"

// interruptedClass starts the SQLSTATEs of a cancelled statement, and of a server that is stopping.
const interruptedClass = "57"

var errUnlisted = errors.New("synchronous_standby_names was emptied meanwhile, or could not be read")

func (r *commitReply) failedWith(codeOrClass string) bool {
	return r.failure != nil && strings.HasPrefix(r.failure.Code, codeOrClass)
}

func (r *commitReply) verdict(broken error) error {
	cause := cmp.Or(broken, r.unsent)
	if r.failure != nil {
		cause = r.failure
		if r.committed && r.failedWith(rolledBackClass) {
			cause = errors.New(r.failure.Error())
		}
	}
	switch {
	case r.warning != "" && r.failedWith(notOwned):
		return fmt.Errorf("%w: %s: %w: %w", ErrUnacknowledged, r.warning, ErrWrongShard, cause)
	case r.warning != "":
		return fmt.Errorf("%w: %s", ErrUnacknowledged, r.warning)
	case !r.committed && broken != nil:
		return fmt.Errorf("%w: %w", ErrCommitUnknown, cause)
	case !r.committed:
		return fmt.Errorf("%w: %w", ErrNotCommitted, cmp.Or(cause, pgx.ErrTxCommitRollback))
	case r.ticket != "" && r.listedBefore && !r.listedAfter:
		return fmt.Errorf("%w: it may not have waited for a replica: %w", ErrUnacknowledged, cmp.Or(cause, errUnlisted))
	case r.cover() != "":
		return nil
	case r.failedWith(notOwned):
		// The function has waited for the log, unless the commit was too weak.
		outcome := ErrNoToken
		if r.mayBeWeak() {
			outcome = ErrUnacknowledged
		}
		return fmt.Errorf("%w: %w: %w", outcome, ErrWrongShard, cause)
	case r.failedWith(notDurable):
		return fmt.Errorf("%w: %w", ErrUnacknowledged, cause)
	case r.mayBeWeak():
		return fmt.Errorf("%w: it ran with synchronous_commit = %s; set that to on", ErrUnacknowledged, r.durability)
	}
	// Only freshet.token can tell that the commit waited for the replicas, or wait in its place.
	cause = cmp.Or(cause, errors.New("freshet.token returned nothing; run the SQL of freshet setup"))
	if !r.wrote || broken != nil || r.failedWith(interruptedClass) {
		return fmt.Errorf("%w: it was not confirmed that the log up to it is durable: %w", ErrUnacknowledged, cause)
	}
	return fmt.Errorf("%w: %w", ErrNoToken, cause)
}

// mayBeWeak reports whether the commit was less durable than a shard can be declared to be. With no token, nothing says what this one is.
func (r *commitReply) mayBeWeak() bool { return r.durability != "on" && r.durability != "remote_apply" }
