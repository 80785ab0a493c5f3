package stops_test

import (
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/lab/bench/stops"
	"github.com/freshet/freshet/internal/lab/bench/trips"
	"github.com/freshet/freshet/internal/lab/sandbox"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/workload"
)

func withLimit(limit int) *workload.Workload {
	return &workload.Workload{
		Lookups: &workload.Lookups{Limit: limit},
		Data:    workload.Data{Active: 20, RowBytes: []workload.SizeClass{{Share: 1, Min: 1, Max: 1}}},
	}
}

func present(rev trips.Rev) trips.Version { return trips.Version{Rev: rev, Body: 1} }

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestTheScriptsResultsArePostgreSQLs(t *testing.T) {
	w, ctx := withLimit(4), t.Context()
	server, script := pgtest.Start(t, pgtest.Options{}).Primary(), stops.NewScript(w, 1)
	pgtest.Exec(t, server, sandbox.SchemaOf(w).SQL())
	check(t, stops.LoadWithTrips(ctx, server.DSN, w, 0, 1))
	conn := pgtest.Connect(t, server.DSN)
	for id := range trips.ID(5) {
		for rev := trips.Rev(1); rev < 200; rev++ {
			for view, rest := range map[trips.View]string{
				trips.NextStop:          "AND status = 'next'",
				trips.FirstRidersStops:  "AND rider = 1 AND status IN ('planned', 'next') ORDER BY id",
				trips.SecondRidersStops: "AND rider = 2 AND status IN ('planned', 'next') ORDER BY id",
				trips.LastStops:         "ORDER BY due DESC LIMIT 4",
			} {
				rows, _ := conn.Query(ctx, "SELECT * FROM stops WHERE trip = $1 "+rest, id) // CollectRows returns its error.
				stored, err := pgx.CollectRows(rows, pgx.RowToStructByName[stops.Stop])
				check(t, err)
				if got := script.Result(nil, view, id, present(rev)); !slices.Equal(got, stored) {
					t.Fatalf("%s at rev %d is %v, but PostgreSQL has %v", view.CacheKey(id), rev, got, stored)
				}
			}
			var change stops.Change
			change.Add(script, id, present(rev), present(rev+1))
			batch := new(pgx.Batch)
			batch.Queue(stops.DeleteSQL, change.Gone)
			batch.Queue(stops.PutSQL, string(stops.AppendList(nil, change.Put)))
			check(t, conn.SendBatch(ctx, batch).Close())
		}
	}
}

func TestEveryTrueAnswerIsDatedToItsRev(t *testing.T) {
	for _, limit := range []int{3, 10} {
		script := stops.NewScript(withLimit(limit), 1)
		for id := range trips.ID(30) {
			for rev := trips.Rev(1); rev < 500; rev++ {
				for view := trips.NextStop; view < trips.Views; view++ {
					text := stops.AppendAnswer(nil, view, script.Result(nil, view, id, present(rev)))
					answer, err := stops.Parse(view, text)
					check(t, err)
					if len(answer.Stops) > 0 && !slices.Contains(script.Revs(answer, id), rev) {
						t.Fatalf("%s of rev %d is dated to %v", text, rev, script.Revs(answer, id))
					}
				}
			}
		}
	}
}

func TestNearlyEveryWriteChangesAListAndInEveryWay(t *testing.T) {
	const ids, revs = 40, 250
	script := stops.NewScript(withLimit(10), 1)
	counts := map[string]int{}
	count := func(what string, happened bool) {
		times := counts[what]
		if happened {
			times++
		}
		counts[what] = times
	}
	for id := range trips.ID(ids) {
		for rev := trips.Rev(1); rev <= revs; rev++ {
			before, after := script.Result(nil, trips.LastStops, id, present(rev)), script.Result(nil, trips.LastStops, id, present(rev+1))
			all := script.All(id, present(rev+1))
			count("any change", !slices.Equal(before, after))
			count("an insert", after[0].ID > before[0].ID)
			for _, old := range before {
				i := slices.IndexFunc(all, func(stop stops.Stop) bool { return stop.ID == old.ID })
				count("a delete from a full list", i < 0 && len(before) == 10)
				count("a new status", i >= 0 && all[i].Status != old.Status)
				count("a move to another list", i >= 0 && all[i].Rider != old.Rider)
				count("a new place in the order", i >= 0 && all[i].Due != old.Due)
			}
		}
	}
	for what, count := range counts {
		if count < ids*revs/500 {
			t.Errorf("only %d writes made %s", count, what)
		}
	}
	if changed := counts["any change"]; changed < ids*revs*9/10 {
		t.Errorf("only %d of %d writes changed the list", changed, ids*revs)
	}
}
