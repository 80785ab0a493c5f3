package fresh

import (
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/protocol"
)

var (
	confined, unconfined = origin.Table{Confined: true, Source: "t"}, origin.Table{}
	noon                 = clock.Instant(time.Hour)
)

// nodeOfTable has two shards, of which it has heard the first, which confines the table.
func nodeOfTable(table config.Table) *Knowledge {
	k := new(Knowledge)
	k.Change(func(l *Layout) {
		l.Resize([]*Shard{{}, {}})
		for id, s := range l.Shards {
			s.Store(&View{Shard: keyspace.Shard(id)})
		}
		table.Name = "t"
		l.Expect([]config.Table{table})
	})
	k.hearTable(noon, 0, confined)
	return k
}

func (k *Knowledge) hearTable(at clock.Instant, id keyspace.Shard, table origin.Table) {
	table.Name = "t"
	k.Layout().Shards[id].SeeFacts(at)
	k.Change(func(l *Layout) { l.Learn(id, protocol.Facts{Catalog: &origin.Catalog{Tables: []origin.Table{table}}}) })
	k.Recall(origin.Owners{})
}

func (k *Knowledge) refusesAbsences() bool { return k.Layout().DoubtsAbsence([]byte("t:1")) != "" }

func TestWhichAbsencesAreRefused(t *testing.T) {
	for name, c := range map[string]struct {
		table  config.Table
		second origin.Table
		want   string
	}{
		"confined":       {second: confined},
		"unconfined":     {second: unconfined, want: "freshet setup --shard 1"},
		"unfit":          {second: origin.Table{Problem: "no key", Relations: make([]origin.Relation, 1)}, want: "freshet setup --shard 1"},
		"missing":        {second: origin.Table{Problem: "there is no table"}},
		"reference":      {table: config.Table{Reference: new(config.Reference)}, second: unconfined},
		"interlock: off": {table: config.Table{Interlock: config.InterlockOff}, second: confined, want: "interlock: off"},
	} {
		k := nodeOfTable(c.table)
		k.hearTable(noon, 1, c.second)
		if got := k.Layout().DoubtsAbsence([]byte("t:1")); (got == "") != (c.want == "") || !strings.Contains(got, c.want) {
			t.Errorf("%s: got %q", name, got)
		}
		if got := k.Layout().DoubtsAbsence([]byte("other:1")); got != "" {
			t.Errorf("%s: another table gets %q", name, got)
		}
		if k.Change(func(l *Layout) { l.Resize(l.Shards[:1]) }); k.refusesAbsences() {
			t.Errorf("%s: a lone shard's absences are refused", name)
		}
	}
}

func TestOnlyAnAddedShardNeedsNoLastWord(t *testing.T) {
	for owner, want := range []bool{false, true} {
		k := nodeOfTable(config.Table{})
		// This is all that an earlier release recorded.
		k.Recall(origin.Owners{Buckets: []origin.Owner{{Latest: origin.Tenure{Shard: keyspace.Shard(owner), Epoch: origin.FirstEpoch}}}})
		if k.refusesAbsences() != want {
			t.Errorf("with every bucket on shard %d, absences are refused: %t", owner, !want)
		}
	}
}

func TestSilenceNeitherBeginsNorEndsARefusalOfAbsences(t *testing.T) {
	witness, restarted, cutOff := nodeOfTable(config.Table{}), nodeOfTable(config.Table{}), nodeOfTable(config.Table{})
	if !restarted.refusesAbsences() {
		t.Error("a shard that was never heard counts as checked")
	}
	later := noon.Add(time.Minute)
	cutOff.hearTable(noon, 1, confined)
	cutOff.hearTable(later, 0, confined)
	witness.hearTable(noon, 1, unconfined)
	for name, k := range map[string]*Knowledge{"restarted": restarted, "cut off": cutOff} {
		if k.Recall(witness.Layout().Owners); !k.refusesAbsences() || len(k.Layout().Unconfined(1)) != 1 {
			t.Errorf("a node that is %s ignores the record", name)
		}
	}

	restarted.hearTable(later, 1, confined)
	if cutOff.Recall(restarted.Layout().Owners); restarted.refusesAbsences() || cutOff.refusesAbsences() {
		t.Error("the record outlasts the shard's repair")
	}
}

func TestANodeThatHearsNoShardDoesNotTakeTurnsOverTheRecord(t *testing.T) {
	stale, current := nodeOfTable(config.Table{}), nodeOfTable(config.Table{})
	stale.hearTable(noon, 1, confined)
	for round := range 10 {
		current.Recall(stale.Layout().Owners)
		current.hearTable(noon.Add(time.Duration(round)*time.Millisecond), 1, unconfined)
		stale.Recall(current.Layout().Owners)
	}
	if got := stale.Layout().Owners.Unconfined[1]; got.Tables != "t" || got.Number > 3 {
		t.Errorf("got %+v", got)
	}
}

func TestATableThatIsAddedWhileAShardIsDownHasNoKnownAbsences(t *testing.T) {
	witness, restarted := nodeOfTable(config.Table{}), nodeOfTable(config.Table{})
	witness.hearTable(noon, 1, confined)
	restarted.Recall(witness.Layout().Owners)
	for name, k := range map[string]*Knowledge{"reloads": witness, "restarts": restarted} {
		k.Change(func(l *Layout) { l.Expect([]config.Table{{Name: "t"}, {Name: "added"}}) })
		for id, want := range []bool{true, false} {
			tables := []origin.Table{confined, confined}
			tables[0].Name, tables[1].Name = "t", "added"
			k.Layout().Shards[id].SeeFacts(noon.Add(time.Minute))
			k.Change(func(l *Layout) { l.Learn(keyspace.Shard(id), protocol.Facts{Catalog: &origin.Catalog{Tables: tables}}) })
			k.Recall(origin.Owners{})
			if got := k.Layout().DoubtsAbsence([]byte("added:1")); (got != "") != want || k.refusesAbsences() {
				t.Errorf("a node that %s, and has then heard %d shards, says %q", name, id+1, got)
			}
		}
	}
}

func TestAShardThatIsDownHasNotCheckedATableUnderItsNewRouting(t *testing.T) {
	witness := nodeOfTable(config.Table{})
	witness.hearTable(noon, 1, confined)
	for name, change := range map[string]func(*origin.Table){
		"bounds": func(t *origin.Table) { t.Routing.Bounds = []string{"200"} },
		"source": func(t *origin.Table) { t.Source = "other" },
		"column": func(t *origin.Table) { t.RouteColumn = 1 },
	} {
		restarted, rerouted := nodeOfTable(config.Table{}), confined
		change(&rerouted)
		restarted.Recall(witness.Layout().Owners)
		if restarted.hearTable(noon, 0, rerouted); !restarted.refusesAbsences() {
			t.Errorf("other %s: absences are served", name)
		}
		if restarted.hearTable(noon, 1, rerouted); restarted.refusesAbsences() {
			t.Errorf("other %s: absences are refused though both shards have checked", name)
		}
	}
}
