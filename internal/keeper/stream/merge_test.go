package stream

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
)

func edit(key, text string) origin.Change {
	return origin.Change{Key: key, Op: origin.Edit, Row: []byte(text)}
}

func spell(changes []origin.Change) string {
	var words []string
	for _, change := range changes {
		if change.Op == origin.Invalidate {
			change.Row = append(change.Row, '?')
		}
		words = append(words, fmt.Sprintf("%s=%s", change.Key, change.Row))
	}
	return strings.Join(words, " ")
}

func TestACommitHasOneChangeForEachList(t *testing.T) {
	removal := origin.Change{Key: "l:1", Op: origin.Invalidate}
	for _, c := range []struct {
		changes []origin.Change
		want    string
	}{
		{[]origin.Change{edit("l:1", "a"), edit("l:2", "b"), edit("l:1", "c"), edit("l:1", "d")}, "l:1=acd l:2=b"},
		{[]origin.Change{removal, edit("l:1", "a")}, "l:1=?"},
		{[]origin.Change{edit("l:1", "a"), removal, edit("l:1", "b")}, "l:1=?"},
		{[]origin.Change{{Key: "phone:5", Op: origin.Delete}, {Key: "phone:5", Row: []byte("b")}}, "phone:5=b"},
	} {
		var l Log
		l.Append(0, []origin.Commit{{End: 10, Changes: c.changes}}, 10)
		if got := spell(l.Records[0].Changes); got != c.want {
			t.Errorf("%s became %s, want %s", spell(c.changes), got, c.want)
		}
	}
}

func TestAnOverlayJoinsItsCommitsEarlierChangeAndIsShedAsARowIs(t *testing.T) {
	overlay := func(text string) origin.Change {
		return origin.Change{Key: "r:1", Op: origin.Invalidate, Row: []byte(text)}
	}
	for _, c := range []struct {
		first origin.Change
		want  string
	}{
		{origin.Change{Key: "r:1", Row: []byte(`{"n":1,"a":1,"b":1}`)}, `r:1={"n":2,"a":1,"b":1}`},
		{overlay(`{"n":1,"a":1}`), `r:1={"n":2,"a":1}?`},
		{overlay(""), "r:1=?"},
		{origin.Change{Key: "r:1", Op: origin.Delete}, "r:1=?"},
	} {
		var l Log
		l.Append(0, []origin.Commit{{End: 10, Changes: []origin.Change{c.first, overlay(`{"n":2}`)}}}, 10)
		merged := spell(l.Records[0].Changes)
		l.shedRows(0)
		if shed := spell(l.Records[0].Changes); merged != c.want || shed != "r:1=?" {
			t.Errorf("want %s, got %s, and in a full log %s", c.want, merged, shed)
		}
	}
}

func TestManyOverlaysOfALargeRowCopyItOnce(t *testing.T) {
	document := strings.Repeat("x", 1<<20)
	changes := []origin.Change{{Key: "r:1", Row: []byte(`{"n":0,"document":"` + document + `","m":0}`)}}
	for n := range 300 {
		changes = append(changes, origin.Change{Key: "r:1", Op: origin.Invalidate, Row: fmt.Appendf(nil, `{"n":%d,"m":1}`, n)})
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	merged := mergeChanges(changes)
	runtime.ReadMemStats(&after)
	if len(merged) != 1 || merged[0].Op != changes[0].Op || string(merged[0].Row) != `{"n":299,"document":"`+document+`","m":1}` {
		t.Errorf("got %.60s", spell(merged))
	}
	if copies := int(after.TotalAlloc-before.TotalAlloc) / len(document); copies > 10 {
		t.Errorf("the merge took the memory of %d rows", copies)
	}
}

func TestAChangeReplacesEarlierOverlays(t *testing.T) {
	row, overlay := origin.Change{Key: "r:1", Row: []byte(`{"n":1,"a":1}`)}, origin.Change{Key: "r:1", Op: origin.Invalidate, Row: []byte(`{"n":2}`)}
	other, stray := origin.Change{Key: "r:1", Row: []byte(`{"n":3,"a":3}`)}, origin.Change{Key: "r:1", Op: origin.Invalidate, Row: []byte(`{"z":2}`)}
	for want, changes := range map[string][]origin.Change{
		`r:1={"n":3,"a":3}`: {row, overlay, other},
		`r:1={"n":2,"a":3}`: {row, overlay, other, overlay},
		`r:1=?`:             {row, overlay, stray, overlay},
	} {
		if got := spell(mergeChanges(changes)); got != want {
			t.Errorf("%s became %s, want %s", spell(changes), got, want)
		}
	}
}

func TestACommitThatLosesItsRowsRemovesItsLists(t *testing.T) {
	commit := origin.Commit{End: 10, Changes: []origin.Change{edit("l:1", "a")}}
	var l Log
	l.Append(0, []origin.Commit{commit}, 10)
	l.shedRows(0)
	notPlain := new(trust).judge([]origin.Commit{commit})
	if shed, judged := spell(l.Records[0].Changes), spell(notPlain[0].Changes); shed != "l:1=?" || judged != "l:1=?" {
		t.Errorf("in a full log it has %s, and if it is not plain %s", shed, judged)
	}
}

func TestNoListIsEditedWhereTheLogMayLackAChange(t *testing.T) {
	var trust trust
	trust.adopt(&origin.Sample{Catalog: &origin.Catalog{Tables: []origin.Table{{Table: keyspace.Table{Name: "l"}, Plan: "{}"}}}}, 0)
	trust.writersEnded(trust.catalog, nil, 20)
	logged := []origin.Change{edit("l:1", "a"), edit("other:1", "b")}
	during := trust.amend([]origin.Commit{{End: 20, Changes: logged}, {End: 25, Changes: logged}}, 5, 25)
	after := trust.amend([]origin.Commit{{End: 30, Changes: logged}}, 25, 30)
	got := fmt.Sprint(spell(during[0].Changes), ", ", spell(during[1].Changes), ", ", spell(after[0].Changes))
	if want := "l:1=? other:1=b, l:1=? other:1=b, l:1=a other:1=b"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
