package e2e

import (
	"cmp"
	"context"
	_ "embed" // for the schema and the oracle
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/node/admin"
)

var (
	drillSeed   = flag.Uint64("drill.seed", 1, "the seed of the random histories")
	drillRounds = flag.Int("drill.rounds", 10, "how many random histories to run on each layout")
	drillFirst  = flag.Int("drill.first", 0, "the number of the first random history")
	drillOnly   = flag.String("drill.only", "", "a regular expression for the names of the changes to use")

	//go:embed testdata/drill-schema.sql
	drillSchema string
	//go:embed testdata/drill-oracle.sql
	drillOracle string
)

const (
	drillClock = "15:04:05.000"
	// drillGlance is how long a round waits for the tier before it goes on.
	drillGlance = 150 * time.Millisecond
)

// The simulator trusts its own model of PostgreSQL. This test has none. Each round changes the
// catalog of real servers beside open, nested and prepared transactions, perhaps while decoding or
// replay stands still or streams or a node are lost. Keys are read throughout, and every answer must be a row that the store held
// recently enough for that kind of read. Then every key must be answered, in every way.
//
// A long run: go test ./test/e2e -run RandomHistories -timeout 0 -drill.rounds 500 -drill.seed 7
func TestRandomHistoriesLeaveNoWrongRow(t *testing.T) {
	variants(t, map[string]drillPlan{
		"solo":      {stream: 1, layout: solo},
		"quorum":    {stream: 2, layout: quorum},
		"scouts":    {stream: 3, layout: quorum, scouts: true},
		"unflushed": {stream: 4, layout: layout{nodes: 2, store: pgtest.Options{Replicas: 1}}, unflushed: true},
	}, func(t *testing.T, plan drillPlan) {
		d := newDrill(t, plan)
		for round := range *drillRounds {
			d.round(*drillFirst + round)
		}
		d.requireEnoughCompared()
	})
}

type drillPlan struct {
	// stream gives each plan other histories for one seed.
	stream int
	layout layout
	// scouts stops decoding in every round, mostly after its change, so that scouts name the keys.
	scouts bool
	// unflushed commits most changes with synchronous_commit off, while a keeper is paused.
	unflushed bool
}

// A change that the server always rejects would test nothing.
func TestEveryRandomChangeCanBeMadeAndTakenBack(t *testing.T) {
	t.Parallel()
	d := newDrill(t, drillPlan{layout: solo})
	d.Rand = rand.New(rand.NewPCG(1, 1))
	w := d.writers[0]
	d.exec(w, "SET lock_timeout = 0")
	for _, c := range drillChanges {
		d.table = pickOne(d, c.tables())
		if c = c.boundTo(d.table, d.unique()); c.do != "" {
			d.exec(w, c.do)
			d.exec(w, cmp.Or(c.undo, "SELECT"))
			check(t, d.runSetUp())
		}
	}
}

// drill runs random histories on one cluster. One goroutine runs all statements, so the store's
// state after every commit is known.
type drill struct {
	*tier
	*rand.Rand
	plan    drillPlan
	store   *shard
	deck    []drillChange
	record  drillRecord
	readers []drillReader
	// writers[0] also runs the changes, and oracle only looks.
	writers []*drillWriter
	loader  *drillWriter
	oracle  *pgx.Conn
	setUp   string
	serial  int

	// These describe the present round.
	table    drillTable
	inEffect []drillChange
	// kinds are those of the reads before the comparison.
	kinds     []readKind
	disturbed bool
	script    []string
	looking   sync.WaitGroup

	statements, failed, answered, scouted, hits, mismatched int
}

func newDrill(t *testing.T, plan drillPlan) *drill {
	d := &drill{plan: plan, record: drillRecord{keys: map[string][]string{}}}
	tables := []string{"{name: ticks, relation: app.ticks}"}
	for _, table := range drillTables {
		tables = append(tables, fmt.Sprintf("{name: %s, relation: %s, columns: [%s]}", table.name, table.relation, strings.Join(table.columns, ", ")))
		for n := range drillRows {
			d.record.keys[table.name] = append(d.record.keys[table.name], table.name+":"+table.key(n))
		}
		slices.Sort(d.record.keys[table.name])
	}
	l := plan.layout.with(drillSchema, strings.ReplaceAll(strings.Join(tables, ", "), ", columns: []", ""))
	l.settings = "origin_limit: 100000"
	l.store.Settings = map[string]string{
		"logical_decoding_work_mem": "64kB", "max_prepared_transactions": "8", "TimeZone": "UTC", "fsync": "off",
	}
	var local *freshet.Client
	d.tier, local, _ = deployWithLocal(t, l)
	d.store, d.setUp = d.shards[0], d.setupSQL(0)
	d.store.exec(drillOracle)

	d.oracle = pgtest.Connect(t, d.store.Primary().DSN)
	for number := range drillWriters + 1 {
		w := &drillWriter{Conn: pgtest.Connect(t, d.store.Primary().DSN), number: number}
		d.exec(w, "SET search_path = app; SET lock_timeout = '100ms'")
		d.writers = append(d.writers, w)
	}
	d.writers, d.loader = d.writers[:drillWriters], d.writers[drillWriters]
	d.readers = []drillReader{goReader("the Go client", d.client), goReader("a local client", local)}
	for _, n := range d.nodes {
		d.readers = append(d.readers, respReader(n))
	}
	only := regexp.MustCompile(*drillOnly)
	d.deck = slices.DeleteFunc(slices.Clone(drillChanges), func(c drillChange) bool { return !only.MatchString(c.name) })
	d.commit(func() {})
	check(t, d.compare(patience, readKinds...))
	return d
}

func pickOne[T any](d *drill, from []T) T { return from[d.IntN(len(from))] }

func (d *drill) chance(percent int) bool { return d.IntN(100) < percent }

func (d *drill) unique() int {
	d.serial++
	return d.serial
}

func (d *drill) note(format string, args ...any) {
	d.script = append(d.script, time.Now().Format(drillClock)+" "+strings.Join(strings.Fields(fmt.Sprintf(format, args...)), " "))
}

// deal returns a round's change. Every change has its turn before any has a second.
func (d *drill) deal(round int) drillChange {
	shuffler := rand.New(rand.NewPCG(*drillSeed, uint64(round/len(d.deck)*8+d.plan.stream)))
	return d.deck[shuffler.Perm(len(d.deck))[round%len(d.deck)]]
}

func (d *drill) round(number int) {
	d.Rand = rand.New(rand.NewPCG(*drillSeed, uint64(number*8+d.plan.stream)<<32))
	began, change := time.Now(), d.deal(number)
	d.script, d.serial = nil, number*1000
	d.table = pickOne(d, change.tables())
	if d.chance(5) {
		d.startOver() // dropped columns and new labels pile up
	}
	d.kinds = pickOne(d, [][]readKind{{plainRead}, {plainRead}, readKinds})
	// This moves the slots on, so that a scout has little to read again.
	d.store.exec("SELECT pg_log_standby_snapshot()")
	stopReading := d.readInBackground()

	disturb, early := d.disturbance()
	calm := func() {}
	if d.chance(50) {
		d.sweepAll() // the decoder then remembers every partition
	}
	finishLoad := func() {}
	if d.chance(50) {
		finishLoad = d.beginLoad()
	}
	if early {
		calm = disturb()
	}
	d.mingle(d.writers)
	d.straddle()
	d.migrate(change)
	if second := pickOne(d, d.deck); second.suits(d.table) && d.chance(15) {
		d.migrate(second)
	}
	if !early {
		d.look()
		calm = disturb()
	}
	d.mingle(d.writers)
	if len(d.inEffect) > 0 && d.chance(50) && (!d.plan.scouts || d.chance(30)) {
		d.straddle()
		d.makeWay(d.inEffect[len(d.inEffect)-1])
		d.undo()
		d.look()
		d.mingle(d.writers)
	}
	d.look()
	d.finishAll()
	finishLoad()
	d.look()
	calm()
	d.disturbed = false
	d.tick()

	unanswered := d.compareAroundSweep()
	mended := d.mend()
	unanswered = cmp.Or(unanswered, d.compareAroundSweep())
	stopReading()
	d.looking.Wait()
	answered, wrong := d.record.judge(began)
	d.answered += answered
	if len(wrong) > 0 || unanswered != nil {
		d.Errorf("-drill.seed %d, round %d (%s): %d wrong reads\n%v\n%s", *drillSeed, number, change.name, len(wrong),
			errors.Join(append(wrong[:min(len(wrong), 3)], unanswered)...), strings.Join(d.script, "\n"))
		mended = false
	}
	if !mended {
		d.startOver()
	}
}

// compareAroundSweep compares every key, and again after a write, at which a decoder that has gone astray first shows it.
func (d *drill) compareAroundSweep() error {
	unanswered := d.compare(patience, readKinds...)
	d.sweepAll()
	return cmp.Or(unanswered, d.compare(patience, plainRead))
}

// mingle lets writers take a few steps.
func (d *drill) mingle(writers []*drillWriter) {
	for range 3 + d.IntN(8) {
		if w := pickOne(d, writers); d.chance(80) {
			d.write(w)
		} else {
			d.end(w)
		}
	}
	if d.chance(70) {
		d.look()
	}
}

// straddle may leave writes open for the next change to pass.
func (d *drill) straddle() {
	for _, w := range d.writers[1:] {
		if d.chance(40) {
			d.sweepOpen(w)
		}
	}
}

func (d *drill) finishAll() {
	for _, i := range d.Perm(len(d.writers)) {
		d.finish(d.writers[i])
	}
}

// makeWay ends the transactions that a change would wait for.
func (d *drill) makeWay(c drillChange) {
	if d.finish(d.writers[0]); !c.gentle {
		d.finishAll()
	}
}

// migrate makes a change: by itself, or amid writes in a transaction that may take it back.
func (d *drill) migrate(c drillChange) {
	if c.do == "" {
		return
	}
	c = c.boundTo(d.table, d.unique())
	d.makeWay(c)
	// Not every role may create the event trigger, and without it more changes reach the tier.
	if len(d.inEffect) == 0 || c.guarded {
		d.exec(d.writers[0], map[bool]string{true: unmuteTrigger, false: muteTrigger}[c.guarded || d.chance(50)])
	}
	if d.plan.unflushed && d.chance(80) {
		d.migrateUnflushed(c)
		return
	}
	w, before := d.writers[0], d.inEffect
	if c.alone || d.chance(50) {
		sql := c.do
		if !c.alone && d.chance(60) {
			sql = d.sweep(d.rowsOf(w)) + "; " + sql
		}
		d.commit(func() {
			if d.try(w, sql) || c.alone {
				d.inEffect = append(d.inEffect, c)
			}
			time.Sleep(drillGlance / 2) // so that a probe is likely to find this commit last in the log
		})
		return
	}

	// amid writes and then runs a statement, unless the transaction has failed.
	amid := func(sql string) bool {
		for n := d.IntN(4); n > 0 && w.open(); n-- {
			d.write(w)
		}
		if c.gentle && d.chance(50) {
			d.mingle(d.writers[1:])
		}
		return w.open() && d.try(w, sql)
	}
	d.exec(w, "BEGIN")
	if amid("SAVEPOINT migration; " + c.do) {
		d.inEffect = append(d.inEffect, c)
		if back := pickOne(d, []string{"", "ROLLBACK TO migration", c.undo, c.undo}); back != "" && amid(back) {
			d.inEffect = before
		}
		amid("SELECT")
	}
	if !d.finish(w) {
		d.inEffect = before
	}
}

// undo takes back the last change, and reports whether it could.
func (d *drill) undo() (undone bool) {
	c := d.inEffect[len(d.inEffect)-1]
	if c.setUp && d.chance(50) {
		_ = d.runSetUp()
		d.look()
	}
	d.commit(func() { undone = c.undo == "" || d.try(d.writers[0], c.undo) })
	if undone {
		d.inEffect = d.inEffect[:len(d.inEffect)-1]
		if c.setUp {
			_ = d.runSetUp()
		}
	}
	return undone
}

// mend takes back the round's changes, and reports whether every table must now be served. One kind of transaction
// spans each step, with nothing else going on that could empty the table and so hide a wrong entry.
func (d *drill) mend() bool {
	for len(d.inEffect) > 0 {
		finish := d.finishAll
		if d.inEffect[len(d.inEffect)-1].gentle && d.chance(60) {
			d.straddle()
		} else {
			finish = d.beginLoad()
		}
		undone := d.undo()
		d.look()
		if finish(); !undone && !d.undo() {
			return false
		}
	}
	return !slices.ContainsFunc(drillTables, func(t drillTable) bool { return d.record.latest().tables[t.name].refusable })
}

// runSetUp may fail, as the set-up refuses some tables.
func (d *drill) runSetUp() (err error) {
	d.commit(func() { err = d.store.Primary().Exec(d.Context(), d.setUp) })
	d.note("the set-up: %v", err)
	return err
}

// startOver replaces the tables and types, and so their entries.
func (d *drill) startOver() {
	d.note("the schema is made anew")
	d.inEffect = nil
	d.commit(func() { d.store.exec("DROP PUBLICATION IF EXISTS original; " + drillSchema) })
	check(d.T, d.runSetUp())
	check(d.T, d.compare(patience, readKinds...))
}

// exec runs a statement that must succeed.
func (d *drill) exec(w *drillWriter, sql string) {
	d.Helper()
	d.note("%d: %s", w.number, sql)
	if _, err := w.Exec(d.Context(), sql); err != nil {
		d.Fatalf("%v\n%s", err, strings.Join(d.script, "\n"))
	}
}

// try runs a statement that the server may reject. That ends the transaction, unless it is nested.
func (d *drill) try(w *drillWriter, sql string) bool {
	if w.PgConn().TxStatus() == 'E' {
		return false
	}
	d.note("%d: %s", w.number, sql)
	d.statements++
	_, err := w.Exec(d.Context(), sql)
	if err == nil {
		return true
	}
	if _, rejected := errors.AsType[*pgconn.PgError](err); !rejected {
		d.Fatal(err)
	}
	d.failed++
	d.note("%d: %v", w.number, err)
	if w.open() && w.savepoints == 0 {
		d.exec(w, "ROLLBACK")
	}
	return false
}

// commit runs a step that commits at most once, and records the store's state after it.
func (d *drill) commit(step func()) {
	state := &storeState{began: time.Now(), tables: map[string]tableState{}}
	step()
	state.acknowledged = time.Now()
	check(d.T, d.oracle.QueryRow(d.Context(), "SELECT freshet.token()").Scan(&state.token))
	for _, t := range drillTables {
		var table tableState
		check(d.T, d.oracle.QueryRow(d.Context(), "SELECT oracle.rows_of($1, $2, $3), oracle.refusable($2, $3)",
			t.name, t.relation, t.columns).Scan(&table.rows, &table.refusable))
		table.refusable = table.refusable || table.rows == nil
		state.tables[t.name] = table
	}
	d.record.add(state)
}

// tick commits one row, which also sends the log of open transactions on its way. It waits a little
// for the tier to show that row, and so to have seen all that came before.
func (d *drill) tick() {
	rev := d.unique()
	_, err := d.oracle.Exec(d.Context(), "UPDATE app.ticks SET rev = $1 WHERE id = 0", rev)
	check(d.T, err)
	ctx, cancel := context.WithTimeout(d.Context(), drillGlance)
	defer cancel()
	for ; ctx.Err() == nil && !d.disturbed; time.Sleep(2 * time.Millisecond) {
		if row, _ := d.client.Get(ctx, "ticks:0"); string(row) == tripRow(0, rev) {
			return
		}
	}
}

// look reads the round's table, so that the tier holds entries that could go wrong. It does not wait
// for reads that are held up.
func (d *drill) look() {
	d.tick()
	by, kind := pickOne(d, d.readers), pickOne(d, d.kinds)
	d.note("%s reads by %s", kind, by.name)
	done, keys := make(chan struct{}), d.record.keysOf(d.table)
	d.looking.Go(func() {
		defer close(done)
		d.record.read(d.Context(), by, kind, keys)
	})
	select {
	case <-done:
	case <-time.After(drillGlance):
	}
}

// readInBackground makes fills race with the round's commits.
func (d *drill) readInBackground() (stop func()) {
	ctx, stop := context.WithCancel(d.Context())
	random, table := rand.New(rand.NewPCG(d.Uint64(), 0)), d.table
	for _, kind := range d.kinds {
		by, offset := d.readers[random.IntN(len(d.readers))], random.IntN(drillRows)
		d.looking.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				keys := d.record.keysOf(table)
				offset = (offset + 37) % (len(keys) - 8)
				d.record.read(d.Context(), by, kind, keys[offset:offset+8])
			}
		})
	}
	return stop
}

// compare reads every key by every client, until it has the store's row or a refusal that the manual
// allows. It leaves wrong answers to the judge, and returns an error if time runs out.
func (d *drill) compare(within time.Duration, kinds ...readKind) error {
	d.note("every key is compared")
	latest, deadline := d.record.latest(), time.Now().Add(within)
	var all []string
	for _, t := range drillTables {
		all = append(all, d.record.keysOf(t)...)
	}
	for _, kind := range kinds {
		for _, by := range d.readers {
			for keys := all; len(keys) > 0; {
				var last drillRead
				reads := d.record.read(d.Context(), by, kind, keys)
				keys = nil
				for _, r := range reads {
					mayBeOld := kind == plainRead && r.start.Sub(latest.acknowledged) < bound
					if r.err != nil && !latest.tableOf(r.key).refusable || r.err == nil && mayBeOld && !latest.has(r.key, r.row) {
						keys, last = append(keys, r.key), r
					}
				}
				if len(keys) > 0 && time.Now().After(deadline) {
					return fmt.Errorf("after %s, %d keys have no answer to a %s read by %s, such as %s: %w", within, len(keys), kind, by.name, last.key, last.err)
				} else if len(keys) > 0 {
					time.Sleep(20 * time.Millisecond)
				}
			}
		}
	}
	return nil
}

// tally adds up the counters of a node that is about to end.
func (d *drill) tally(n *node) {
	var status admin.Status
	eventually(d.T, func() error { return n.fetch("/v1/status", &status) })
	d.hits, d.mismatched = d.hits+int(status.Shards[0].Hits), d.mismatched+int(status.Mismatched)
}

// requireEnoughCompared fails a run that could not have found a wrong entry.
func (d *drill) requireEnoughCompared() {
	for _, n := range d.nodes {
		d.tally(n)
	}
	d.Logf("%d statements, of which %d failed; %d right answers, of which %d were hits; %d rounds with scouts",
		d.statements, d.failed, d.answered, d.hits, d.scouted)
	least := *drillRounds * len(drillTables) * drillRows * len(readKinds) * len(d.readers)
	if d.answered < least || d.hits < least/3 || d.failed > d.statements/4 {
		d.Errorf("want %d right answers, a third as many hits, and at most a quarter of the statements failed", least)
	}
	if d.plan.scouts && d.scouted == 0 {
		d.Error("no round had a scout")
	}
	if d.mismatched > 0 {
		d.Errorf("the nodes themselves found %d wrong entries", d.mismatched)
	}
}
