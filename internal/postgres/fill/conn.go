package fill

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/libpq"
	"github.com/freshet/freshet/internal/postgres/settings"
	"github.com/freshet/freshet/internal/reactor/socket"
)

const (
	// silence is how long a member may keep a read waiting before it counts as frozen.
	silence = time.Second
	// connectTimeout allows for a TLS handshake and SCRAM on a busy server.
	connectTimeout = 2 * time.Second
	// maxLookups bounds the statements that a connection gathers over many schema changes.
	maxLookups = 1024
)

var fillSettings = settings.With(map[string]string{
	// Fail rather than return what a policy lets through.
	"row_security": "off",
	// The planner would evaluate a partition's checks, which are its owner's code.
	"constraint_exclusion": "off",
	// So is a view that takes the table's name during a batch.
	settings.BarredKinds: "view, foreign-table",
	"statement_timeout":  "900ms",
	// Other tables' fills wait meanwhile. The keeper tries again, with one key at a time.
	"lock_timeout": "5ms",
	// Nothing else ends a wait for the rest of a batch while the peer, which may be a pooler, is alive.
	"transaction_timeout": settings.Patience.String(),
	// A plan made while the table was small must still be good when it is large.
	"enable_seqscan":           "off",
	"enable_indexscan":         "on",
	"enable_nestloop":          "on",
	"enable_partition_pruning": "on",
	"plan_cache_mode":          "auto",
})

var transactionSettings = fillSettings.SQL(true)

const begin = settings.Begin

// conn is one connection to a member. Its methods pass pgconn no context and use the socket's
// deadline instead, which saves setting up a watcher for each round trip.
type conn struct {
	pg      *pgconn.PgConn
	replies *replies
	// task must leave its loop before any use of pg but a roundTrip.
	task postgres.Task
	// pooled says that each transaction may get another session, which other clients share. So
	// nothing is prepared, and settings are made anew each time.
	pooled bool
	// untimed says that no timer of the member is sure to end a frozen node's fill: see EndStuck.
	untimed bool
	// checksCode says that the member had freshet.readable at lookedAt.
	checksCode bool
	lookedAt   time.Time
	// lookups has those that are ready to run.
	lookups map[string]*lookup
	// prepared holds the names of prepared statements, indexed by their SQL.
	prepared map[string]string
	// fills counts the runs of some since they were parsed: see fillsPerPlan.
	fills map[string]int
	// statements counts those ever prepared.
	statements int
	broken     bool
	// unnamed is the SQL of the unnamed statement, within one round trip.
	unnamed string
	// inTransaction is as of the last round trip.
	inTransaction bool
	// askedAt is when the present question was sent.
	askedAt time.Time
	unwatch func() bool
	// release, if set, gives up the member's watchdog.
	release func()
}

// configure returns a configuration for a member, which may be behind a pooler.
func configure(member string, options Options) (*pgconn.Config, error) {
	config, err := libpq.Parse(member)
	if err != nil {
		return nil, err
	}
	config.ValidateConnect = nil // The lease says which role the member must have.
	// A pooler refuses most start-up parameters, so the other settings come later.
	if target, known := options.Targets[member]; known && target.Config().URL == member {
		// A node may freeze before its first statement.
		config.RuntimeParams["idle_session_timeout"] = settings.Patience.String()
	}
	config.RuntimeParams["client_encoding"] = "UTF8"
	config.RuntimeParams["application_name"] = options.ApplicationName
	return config, nil
}

func connect(ctx context.Context, task postgres.Task, member string, options Options) (*conn, error) {
	task.Leave()
	config, err := configure(member, options)
	if err != nil {
		return nil, err
	}
	postgres.WrapSockets(config, task.Adopt)
	patient, replies := new(patientReader), new(replies)
	config.BuildFrontend = func(r io.Reader, w io.Writer) *pgproto3.Frontend {
		patient.Reader = r
		replies.in, replies.left = bufio.NewReaderSize(patient, bufferBytes), 0
		return pgproto3.NewFrontend(replies, w)
	}
	dialing, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	pg, err := postgres.LogIn(dialing, config, member, options.Logins)
	if err != nil {
		return nil, err
	}
	pg.Frontend().SetMaxBodyLen(maxMessageBytes)
	link := pg.Conn()
	c := &conn{
		pg:       pg,
		replies:  replies,
		task:     task,
		lookups:  map[string]*lookup{},
		prepared: map[string]string{},
		fills:    map[string]int{},
		unwatch:  context.AfterFunc(ctx, func() { socket.Abort(link) }),
	}
	patient.conn = c
	if err := c.start(); err != nil {
		c.close()
		return nil, fmt.Errorf("start a session on %s: %w", config.Host, err)
	}
	return c, nil
}

func (c *conn) start() error {
	// A pooler greets its clients with a process id of its own making.
	c.allow(silence)
	results, err := c.pg.Exec(context.Background(), begin+"; SELECT pg_catalog.pg_backend_pid(), "+hasCheckSQL+
		", pg_catalog.inet_client_addr() IS NULL, pg_catalog.current_setting('transaction_timeout', true) IS NULL; COMMIT").ReadAll()
	if err != nil {
		return err
	}
	if len(results) != 3 || len(results[1].Rows) != 1 || len(results[1].Rows[0]) != 4 {
		return errReply
	}
	row := postgres.Text(results[1].Rows[0])
	bySocket, lacksTimer := row[2] == "t", row[3] == "t"
	c.pooled, c.checksCode, c.lookedAt = row[0] != strconv.FormatUint(uint64(c.pg.PID()), 10), row[1] == "t", time.Now()
	if c.untimed = bySocket || c.pooled && lacksTimer; c.pooled {
		return nil
	}
	session := maps.Clone(fillSettings)
	maps.Copy(session, plainScans)
	return session.Apply(context.Background(), c.pg)
}

// lookup returns a plan's lookup, prepared on this connection.
func (c *conn) lookup(plan string) (*lookup, error) {
	if err := c.lookForCheck(); err != nil {
		return nil, err
	}
	if l := c.lookups[plan]; l != nil {
		return l, nil
	}
	c.task.Leave()
	l, err := compile(plan, c.pooled, c.checksCode)
	if err != nil {
		return nil, err
	}
	if !c.pooled {
		// The SQL is prepared again even if an earlier plan had the same, since a prepared statement
		// fails for good once its result has another shape.
		if err := c.prepare(l.sql); err != nil {
			return nil, err
		}
		if err := c.prepareMissing(l.before, cmp.Or(l.quickBefore, l.before), cmp.Or(l.between, l.before), l.after); err != nil {
			return nil, err
		}
	}
	c.lookups[plan] = l
	return l, nil
}

func (c *conn) prepareMissing(statements ...string) error {
	for _, sql := range statements {
		if c.prepared[sql] != "" {
			continue
		}
		if err := c.prepare(sql); err != nil {
			return err
		}
	}
	return nil
}

func (c *conn) prepare(sql string) error {
	c.allow(silence)
	name := c.newName()
	if _, err := c.pg.Prepare(context.Background(), name, signature+sql, nil); err != nil {
		return err
	}
	c.prepared[sql] = name
	return nil
}

func (c *conn) newName() string {
	c.statements++
	return "freshet_" + strconv.Itoa(c.statements)
}

// add appends a statement to the next round trip. Only a lookup has parameters, and only its result can change and needs describing.
func (c *conn) add(sql string, parameters [][]byte, parameterFormats, resultFormats []int16) {
	frontend := c.pg.Frontend()
	if c.pooled && sql != c.unnamed {
		c.unnamed = sql
		frontend.SendParse(&pgproto3.Parse{Query: signature + sql})
	}
	frontend.SendBind(&pgproto3.Bind{PreparedStatement: c.prepared[sql], Parameters: parameters,
		ParameterFormatCodes: parameterFormats, ResultFormatCodes: resultFormats})
	if parameters != nil {
		frontend.SendDescribe(&pgproto3.Describe{ObjectType: 'P'})
	}
	frontend.SendExecute(&pgproto3.Execute{})
}

// roundTrip has write add messages that end in one Sync or Query, sends them, and passes those of
// the reply to read. It goes around pgconn, which reads on goroutines of its own after a slow write or an error.
func (c *conn) roundTrip(write func(*pgproto3.Frontend), read func(pgproto3.BackendMessage)) (failure error) {
	c.allow(silence)
	c.broken, c.unnamed = true, "" // until the member is ready again
	if err := c.pg.SyncConn(context.Background()); err != nil {
		return err
	}
	c.task.Attend(c.pg.Conn(), true)
	defer c.task.Attend(c.pg.Conn(), false)
	frontend := c.pg.Frontend()
	write(frontend)
	if err := frontend.Flush(); err != nil {
		return fmt.Errorf("write: %w", err)
	}
	defer c.replies.room.Release()
	for {
		message, err := c.replies.receive(frontend)
		if err != nil {
			return cmp.Or(failure, fmt.Errorf("read: %w", err))
		}
		switch message := message.(type) {
		case *pgproto3.ErrorResponse:
			if failure = pgconn.ErrorResponseToPgError(message); message.Severity == "FATAL" || message.SeverityUnlocalized == "FATAL" {
				return failure
			}
		case *pgproto3.ReadyForQuery:
			c.broken, c.inTransaction = false, message.TxStatus != 'I'
			return failure
		default:
			read(message)
		}
	}
}

// exec runs a statement whose result does not matter, and breaks the connection if it fails.
func (c *conn) exec(sql string) {
	write := func(frontend *pgproto3.Frontend) { frontend.SendQuery(&pgproto3.Query{String: sql}) }
	c.broken = c.roundTrip(write, func(pgproto3.BackendMessage) {}) != nil
}

// beat keeps the member from ending an unused session. A pooler's sessions are not ours to keep.
func (c *conn) beat() {
	if !c.pooled {
		c.exec("-- ping")
	}
}

// allow gives the member this long to answer. A socket that refuses is closed, and fails the read.
func (c *conn) allow(d time.Duration) {
	c.askedAt = time.Now()
	_ = c.pg.Conn().SetDeadline(c.askedAt.Add(d))
}

// patientReader counts as silence only the time that it waits, and not what this node spends on the rows so far.
// The whole reply has a limit too, since the member's backend holds the table's lock meanwhile.
type patientReader struct {
	io.Reader
	// conn is nil during the login.
	conn *conn
}

func (r *patientReader) Read(p []byte) (int, error) {
	if c := r.conn; c != nil {
		now := time.Now()
		_ = c.pg.Conn().SetReadDeadline(now.Add(min(silence, settings.Patience-now.Sub(c.askedAt))))
	}
	return r.Reader.Read(p)
}

func (c *conn) usable() bool { return !c.broken && !c.pg.IsClosed() && len(c.lookups) < maxLookups }

func (c *conn) close() {
	c.task.Leave()
	c.unwatch()
	c.allow(silence / 10)
	_ = c.pg.Close(context.Background()) // The connection is gone either way.
	if c.release != nil {
		c.release()
	}
}
