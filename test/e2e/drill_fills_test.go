package e2e

import (
	"cmp"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/catalog"
	"github.com/freshet/freshet/internal/postgres/fill"
	"github.com/freshet/freshet/internal/reactor"
)

// A read may be answered from a fill before any probe has seen a change. The random histories seldom hit that moment.
func TestAFillUnderThePlanFromBeforeAnyRandomChangeIsRightOrFails(t *testing.T) {
	t.Parallel()
	d := newDrill(t, drillPlan{layout: solo})
	d.Rand = rand.New(rand.NewPCG(1, 1))
	spec, err := config.LoadSpec(d.writeFile("store.yaml", d.storeConfig()))
	check(t, err)
	loop, err := reactor.Start()
	check(t, err)
	defer loop.Close()
	filler := fill.New(fill.Options{Run: func(work func(postgres.Task)) { loop.Run(func(task *reactor.Task) { work(task) }) }})
	defer filler.Close()

	member, w, answered := d.store.Primary().TierURL, d.writers[0], 0
	conn := pgtest.Connect(t, member).PgConn()
	d.exec(w, "SET lock_timeout = 0")
	// across runs SQL, and then fills the table's keys under the plan from before.
	across := func(name, sql string) {
		before, err := catalog.Load(t.Context(), conn, spec)
		check(t, err)
		d.commit(func() { d.exec(w, sql) })
		table, state, keys := before.Table(d.table.name), d.record.latest(), d.record.keysOf(d.table)
		if table.Problem != "" {
			return
		}
		fills := make([]chan origin.Fill, len(keys))
		for i, key := range keys {
			fills[i] = make(chan origin.Fill, 1)
			filler.Fill(origin.Lease{
				Key: key, Plan: table.Plan, Member: member, Primary: true, Lifetime: patience, Void: origin.ServerTime(time.Now().Add(patience).UnixMicro()),
			}, func(got origin.Fill) { fills[i] <- got })
		}
		for i, key := range keys {
			if got := <-fills[i]; got.Outcome != origin.Failed {
				if answered++; !state.has(key, string(got.Row)) {
					t.Errorf("%s: %s has outcome %d and row %s, and the store has %s", name, key, got.Outcome, got.Row, state.tableOf(key).rows[key])
					return
				}
			}
		}
	}
	for _, c := range drillChanges {
		d.table = pickOne(d, c.tables())
		if c = c.boundTo(d.table, d.unique()); c.do != "" {
			across(c.name, c.do)
			across(c.name+", taken back", cmp.Or(c.undo, "SELECT"))
			check(t, d.runSetUp())
		}
	}
	if answered < len(drillChanges)*drillRows/4 {
		t.Errorf("only %d fills were answered", answered)
	}
}
