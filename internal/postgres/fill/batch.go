package fill

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/room"
	"github.com/freshet/freshet/internal/postgres/row"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

// One round trip is beforeSQL, a lookup for each lease, and afterSQL. The first and last read the LSNs that bound the
// lookups' snapshots. They must be statements of their own, because a statement takes its snapshot before it evaluates anything.
//
// They also read the role. A server only ever goes from replica to primary. So it was a primary throughout if it was
// one at the start, and a replica throughout if it still is at the end.
//
// A replica ends its receiver before it turns to an archive. So the receiver is looked for between the snapshots and the replay LSN.
// One that waits at the end of a timeline lives on, but replay passes all that it has received before any commit of the next shows.
const (
	beforeSQL = `SELECT pg_is_in_recovery(),
	CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() END`
	afterSQL = `SELECT CASE WHEN current_setting('restore_command') <> '' THEN (pg_stat_get_wal_receiver()).pid IS NULL
		OR pg_last_wal_replay_lsn() > pg_last_wal_receive_lsn() END,
	CASE WHEN NOT pg_is_in_recovery() THEN pg_current_wal_insert_lsn() END,
	pg_last_wal_replay_lsn(), pg_last_wal_receive_lsn(), pg_is_in_recovery(), (pg_stat_get_wal_receiver()).pid::bigint`
)

var (
	errExpired     = errors.New("the lease ended before it could be sent")
	errVoid        = errors.New("the permit ended before the member ran the query")
	errRole        = errors.New("the member does not have the role that the lease expects")
	errServer      = errors.New("this is not the server that was probed; fill_url must lead to the same server as url, with no load balancer")
	errDatabase    = errors.New("this is not the database that was probed; it has just been replaced, or fill_url leads to another than url")
	errFields      = errors.New("a composite type has changed since the lease was granted")
	errKey         = errors.New("the table's primary key has changed since the lease was granted")
	errIndex       = errors.New("the lookup used an index that is no longer maintained")
	errLinks       = errors.New("the table's partitions or children have changed since the lease was granted")
	errNothingSent = errors.New("no lease of the batch could be sent")
	errReply       = errors.New("the member's reply is not in the expected form")

	allBinary = []int16{pgproto3.BinaryFormat}
)

const identitySQL = sqltext.Booted + ", " + sqltext.Database

// identity says where a session is, which never changes.
type identity struct {
	booted   origin.ServerTime
	database wal.Database
}

// bounds is what a member said of itself around a batch's lookups.
type bounds struct {
	identity
	primary, replica      bool
	sameFields, sameKey   bool
	deadIndex, otherLinks bool
	otherLabels           bool
	lower, upper          wal.LSN
	archived              bool
	receiver              origin.PID
	// checkedAbsence says that deadIndex and otherLinks were looked for after the lookups.
	checkedAbsence bool
	// excused says that the table has not been invalidated since the connection settled.
	excused bool
	// counts has readSQL from before each lookup, or only the first, and after the last.
	counts []int
}

// run fills leases that share a plan, and calls each one's done. It returns what failed the batch as a whole.
func (c *conn) run(jobs []job) error {
	l, err := c.lookup(jobs[0].lease.Plan)
	if err != nil {
		failAll(jobs, err)
		c.reset(err)
		return err
	}
	if !l.runsAlone() {
		return c.runTogether(l, jobs)
	}
	err = errNothingSent
	for i := range jobs {
		if !c.usable() {
			failAll(jobs[i:], cmp.Or(err, errExpired))
			break
		}
		if outcome := c.runTogether(l, jobs[i:i+1]); !errors.Is(outcome, errNothingSent) {
			err = outcome
		}
	}
	return err
}

// runTogether is run, in one round trip.
func (c *conn) runTogether(l *lookup, jobs []job) error {
	jobs, expired := splitExpired(jobs, clock.Now())
	defer failAll(expired, errExpired) // Afterwards, as nothing may delay the query now.

	sent, parameters := jobs[:0], make([][][]byte, 0, len(jobs))
	for _, j := range jobs {
		if values, err := l.parameters(j.lease); err != nil {
			j.done(failed(err))
		} else {
			sent, parameters = append(sent, j), append(parameters, values)
		}
	}
	if len(sent) == 0 {
		return errNothingSent
	}

	fills := make([]origin.Fill, len(sent))
	var kept room.Room
	b, err := c.exchange(l, parameters, fills, &kept)
	kept.Release()
	var astray error
	for i, j := range sent {
		unpaid := l.unpaid(b.read(i, len(sent)))
		j.owe(unpaid)
		l.overdrawn = l.overdrawn || unpaid > 0
		fill := fills[i]
		deniesRows := fill.Outcome == origin.Absent || fill.Outcome == origin.Found && l.plan.ReadsAsList()
		switch {
		case err != nil && fill.Outcome != origin.TooLarge:
			j.done(failed(err))
		case j.lease.Booted != 0 && j.lease.Booted != b.booted:
			j.done(failed(errServer))
			c.broken, astray = true, errServer // the next connection may be luckier
		case j.lease.Database != 0 && j.lease.Database != b.database:
			j.done(failed(errDatabase))
			c.broken, astray = true, errDatabase
		case err != nil:
			j.done(fill) // It has no upper bound, but another attempt would only end the same way.
		case j.lease.Primary && !b.primary, !j.lease.Primary && !b.replica:
			j.done(failed(errRole))
		case b.otherLabels:
			j.done(failed(errLabels))
			c.broken = true // only a new statement takes the labels as they are
		case !b.sameFields:
			j.done(failed(errFields))
		case !b.sameKey && fill.Outcome != origin.Failed:
			j.done(failed(errKey))
		case b.deadIndex && deniesRows:
			j.done(failed(errIndex))
		case b.otherLinks && deniesRows:
			j.done(failed(errLinks))
		default:
			fill.Upper, fill.Archived, fill.Receiver = b.upper, b.archived, b.receiver
			j.done(fill)
		}
	}
	if err != nil {
		c.reset(err)
		return err
	}
	// No lease of this batch waits for that.
	if l.memory != nil && c.usable() && l.learn(b) {
		if err := c.settle(l); err != nil {
			c.reset(err)
		}
	}
	return astray
}

// parameters returns the values for a lookup: the permit's end, the bucket and the key's columns.
func (l *lookup) parameters(lease origin.Lease) ([][]byte, error) {
	name, _ := keyspace.TableName(lease.Key)
	columns, err := keyspace.Table{Name: name, Key: l.key}.AppendColumns(make([]string, 0, 4), lease.Key)
	if err != nil {
		return nil, err
	}
	const year2000 = 946_684_800_000_000 // PostgreSQL counts microseconds from there.
	parameters := append(make([][]byte, 0, 2+len(columns)),
		binary.BigEndian.AppendUint64(nil, uint64(lease.Void-year2000)),
		strconv.AppendUint(nil, uint64(lease.Bucket), 10))
	for _, column := range columns {
		parameters = append(parameters, []byte(column))
	}
	for _, key := range l.labelled {
		var unknown []byte
		if _, known := slices.BinarySearch(key.labels, columns[key.at]); !known {
			unknown, parameters[2+key.at] = parameters[2+key.at], nil
		}
		parameters = append(parameters, unknown)
	}
	return parameters, nil
}

// exchange runs a lookup with each list of parameters, and reads its result into fills.
func (c *conn) exchange(l *lookup, parameters [][][]byte, fills []origin.Fill, kept *room.Room) (bounds, error) {
	r := results{lookup: l, fills: fills, kept: kept, index: -1}
	defer r.list.reset()
	before, after := l.before, l.after
	if m := l.memory; m != nil && m.caughtUp {
		before, after, r.identity = l.quickBefore, cmp.Or(m.settled, after), m.identity
	}
	err := c.roundTrip(func(frontend *pgproto3.Frontend) {
		if c.pooled {
			c.add(begin, nil, nil, nil)
			c.add(transactionSettings, nil, nil, nil)
			r.index -= 2
		}
		c.add(before, nil, nil, allBinary)
		c.replanIfDue(l)
		for i, values := range parameters {
			if i > 0 && l.countsEachKey() {
				c.add(l.between, nil, nil, allBinary)
			}
			c.add(l.searchSQL(), values, l.formats, nil)
		}
		c.add(after, nil, nil, allBinary)
		if c.pooled {
			c.add("COMMIT", nil, nil, nil)
		}
		frontend.SendSync(&pgproto3.Sync{})
	}, r.take)
	c.countFills(l, len(parameters), err)
	if errors.Is(err, errHugeRow) && r.inLookup() {
		if fills[r.index] = (origin.Fill{Outcome: origin.TooLarge}); !r.primary {
			fills[r.index].Lower = r.lower
		}
	}
	if err == nil && r.upper == 0 {
		err = errReply
	}
	return r.bounds, err
}

// results follows the reply to an exchange.
type results struct {
	bounds
	lookup *lookup
	fills  []origin.Fill
	kept   *room.Room
	// index is that of the statement which is being answered. The first lookup's is zero.
	index int
	// counting says that the count before that lookup comes first.
	counting bool
	// misfit is why the description of the lookup's result does not suit the plan, and hasRow says that its row has come.
	misfit error
	hasRow bool
	list   gathering
}

func (r *results) inLookup() bool { return 0 <= r.index && r.index < len(r.fills) }

func (r *results) take(message pgproto3.BackendMessage) {
	if r.counting {
		r.takeCount(message)
		return
	}
	switch message := message.(type) {
	case *pgproto3.RowDescription:
		if r.inLookup() {
			r.misfit = r.lookup.check(message.Fields)
		}
	case *pgproto3.DataRow:
		if !r.inLookup() {
			r.takeBounds(message.Values)
		} else if !r.decided() {
			r.fills[r.index] = r.takeRow(message.Values)
			room.Follow(r.fills[r.index].Row)
		}
		r.hasRow = true
	case *unreadRow:
		if r.inLookup() && !r.decided() {
			r.fills[r.index] = failed(room.ErrFull)
		}
		r.hasRow = true
	case *pgproto3.CommandComplete:
		if r.inLookup() && !r.hasRow {
			r.fills[r.index] = failed(r.lookup.errNoResult)
		} else if r.inLookup() && r.lookup.plan.ReadsAsList() {
			r.fills[r.index] = r.list.end(r.fills[r.index], r.kept)
			room.Follow(r.fills[r.index].Row)
		}
		r.index, r.misfit, r.hasRow = r.index+1, errReply, false
		r.counting = r.index > 0 && r.inLookup() && r.lookup.countsEachKey()
	}
}

func (r *results) takeCount(message pgproto3.BackendMessage) {
	switch message := message.(type) {
	case *pgproto3.DataRow:
		if len(message.Values) == 1 {
			r.counts = append(r.counts, int(eightBytes(message.Values[0])))
		}
	case *pgproto3.CommandComplete:
		r.counting = false
	}
}

// decided reports whether the rest of a lookup's rows can change nothing.
func (r *results) decided() bool { return r.hasRow && r.fills[r.index].Outcome != origin.Found }

func (r *results) takeRow(values [][]byte) (fill origin.Fill) {
	l := r.lookup
	switch {
	case r.misfit != nil:
		return failed(r.misfit)
	case len(values) != l.width:
		return failed(errReply)
	case l.checksLabels && string(values[l.width-1]) != "t":
		r.otherLabels = true
		return failed(errLabels)
	case l.plan.ReadsAsList():
		fill = r.list.add(l, values)
	case r.hasRow:
		return failed(errNotUnique)
	default:
		fill = l.read(values, r.kept)
	}
	fill.Lower = r.lower
	return fill
}

func (r *results) takeBounds(values [][]byte) {
	if len(values) == 0 {
		return
	}
	values, read := values[:len(values)-1], int(eightBytes(values[len(values)-1]))
	switch {
	case r.index == -1 && len(values) >= 4:
		r.counts = append(r.counts, read)
		r.primary, r.lower = !isTrue(values[0]), lsn(values[1])
		r.sameFields, r.otherLinks = isTrue(values[2]), isTrue(values[3])
		if len(values) == 6 {
			r.identity = identity{origin.ServerTime(eightBytes(values[4])), wal.Database(eightBytes(values[5]))}
		}
	case r.index >= len(r.fills) && len(values) == 10:
		r.counts, r.receiver = append(r.counts, read), origin.PID(eightBytes(values[5]))
		restores, values := isTrue(values[0]), values[1:]
		r.checkedAbsence = values[7] != nil
		r.deadIndex, r.otherLinks = isTrue(values[7]), r.otherLinks || isTrue(values[8])
		r.excused = values[6] == nil
		r.sameFields, r.sameKey = r.sameFields && isTrue(values[5]), r.excused || isTrue(values[6])
		r.replica = isTrue(values[3])
		r.upper = origin.ReplicaUpper(lsn(values[1]), lsn(values[2]))
		if r.primary {
			r.upper = origin.PrimaryUpper(lsn(values[0]))
		} else if restores {
			r.upper, r.archived = origin.ReplicaUpper(lsn(values[1]), 0), true
		}
	}
}

// read interprets a lookup's row.
func (l *lookup) read(values [][]byte, kept *room.Room) origin.Fill {
	// A shard that has never had the bucket has no claim, which reads as epoch zero.
	epoch, _ := strconv.ParseUint(string(values[epochColumn]), 10, 64)
	fill := origin.Fill{Epoch: keyspace.Epoch(epoch)}
	switch {
	case string(values[ownedColumn]) != "t" && !l.plan.Reference:
		fill.Outcome = origin.NotOwned
	case values[foundColumn] == nil:
		fill.Outcome = origin.Absent
	case !l.inPlan(values[foundColumn]):
		return failed(fmt.Errorf("%s has gained a partition since the lease was granted", l.plan.Relation))
	case values[fitsColumn] == nil:
		fill.Outcome = origin.TooLarge
	default:
		var err error
		fill.Outcome = origin.Found
		if xmin := values[writerColumn]; xmin != nil {
			writer, _ := strconv.ParseUint(string(xmin), 10, 32)
			fill.Writer = origin.XID(writer)
		}
		if fill.Row, err = l.encoder.Encode(values, l.at, kept); errors.Is(err, row.ErrTooLarge) {
			fill.Outcome = origin.TooLarge
		} else if err != nil {
			return failed(fmt.Errorf("encode a row of %s: %w", l.plan.Relation, err))
		}
	}
	return fill
}

// reset makes the connection ready for another batch after an error, or marks it broken.
func (c *conn) reset(err error) {
	// A prepared statement fails this way for good once its result has changed, also in a way
	// that leaves the plan as it was, such as a longer varchar. An older set-up, as from a dump, lacks a function.
	const featureNotSupported, undefinedFunction = "0A000", "42883"
	c.broken = c.broken || slices.Contains([]string{"", featureNotSupported, undefinedFunction}, postgres.SQLState(err))
	if c.usable() && c.inTransaction {
		c.exec("ROLLBACK")
	}
}

func isTrue(value []byte) bool { return len(value) == 1 && value[0] == 1 }

// lsn reads a binary pg_lsn, and NULL as zero.
func lsn(value []byte) wal.LSN { return wal.LSN(eightBytes(value)) }

func eightBytes(value []byte) uint64 {
	if len(value) != 8 {
		return 0
	}
	return binary.BigEndian.Uint64(value)
}
