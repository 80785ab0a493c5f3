package list

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
)

// trip is a row of the naive model, which is ordered by city descending and then by id.
type trip struct {
	id, fare int
	city     string
}

func (t trip) json() string {
	return fmt.Sprintf(`{"id":%d,"fare":%d,"city":%q}`, t.id, t.fare, t.city)
}

func (t trip) row() Row {
	values := [][]byte{[]byte(strconv.Itoa(t.id)), []byte(t.city)}
	id, _ := Order{{Type: keyspace.Int64}}.Append(nil, values, []int{0})
	rank, _ := Order{{Type: keyspace.Text, Descending: true}}.Append(nil, values, []int{1})
	return Row{ID: id, Rank: rank, JSON: []byte(t.json())}
}

func (t trip) compare(other trip) int {
	return cmp.Or(cmp.Compare(other.city, t.city), cmp.Compare(t.id, other.id))
}

// fill returns the first trips and their list, which is nil if there are too many.
func fill(t *testing.T, table map[int]trip, bound Bound) ([]trip, []byte) {
	if len(table) > bound.Rows && !bound.Limited {
		return nil, nil
	}
	trips := slices.SortedFunc(maps.Values(table), trip.compare)[:min(len(table), bound.Rows)]
	var rows []Row
	var texts []string
	for _, trip := range trips {
		rows, texts = append(rows, trip.row()), append(texts, trip.json())
	}
	slices.Reverse(rows)
	list, _ := Build(rows)
	if want := "[" + strings.Join(texts, ",") + "]"; string(JSON(list)) != want {
		t.Fatalf("built %s, want %s", JSON(list), want)
	}
	return trips, list
}

// An edit gives up only where it must: when the list is too long, or lacks rows of which it cannot know.
func TestAnEditedListIsWhatAFillWouldGive(t *testing.T) {
	cities := []string{"", "a", "a,", "ab", "b", "é", strings.Repeat("z", 200)}
	var editor Editor
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		bound := Bound{Rows: 1 + random.IntN(8), Limited: seed%2 == 0}
		table, ids := map[int]trip{}, 1+random.IntN(16)
		had, list := fill(t, table, bound)
		for commit := range 100 {
			var edits []byte
			for range 1 + random.IntN(1+commit%5*8) {
				written := trip{id: 100 * (random.IntN(ids) - 4), fare: random.IntN(2000), city: cities[random.IntN(len(cities))]}
				row := written.row()
				table[written.id] = written
				if random.IntN(3) == 0 {
					delete(table, written.id)
					row = Row{ID: row.ID}
				}
				edits = append(edits, Edit(row)...)
			}
			has, filled := fill(t, table, bound)
			want := filled
			if end := bound.Rows - 1; bound.Limited && len(had) > end && (len(has) <= end || has[end].compare(had[end]) > 0) {
				want = nil
			}
			if got, known := editor.Apply(list, edits, bound); !bytes.Equal(got, want) || known != (want != nil) {
				t.Fatalf("seed %d, commit %d, %+v:\n got %q\nwant %q", seed, commit, bound, got, want)
			}
			had, list = has, filled
			for id := 0; list == nil; id++ {
				delete(table, 100*(id-4))
				had, list = fill(t, table, bound)
			}
		}
	}
}

func TestAListIsNoLargerThanARow(t *testing.T) {
	half := func(id byte) Row { return Row{ID: []byte{id}, JSON: make([]byte, origin.MaxRowBytes/2-8)} }
	one, fits := Build([]Row{half(1)})
	_, twoFit := Build([]Row{half(1), half(2)})
	_, edited := new(Editor).Apply(one, Edit(half(2)), Bound{Rows: 2})
	if !fits || twoFit || edited {
		t.Errorf("one row fits: %t; two: %t; two by an edit: %t", fits, twoFit, edited)
	}
}

func FuzzApplySurvivesAnyBytes(f *testing.F) {
	list, _ := Build([]Row{trip{id: 1}.row(), trip{id: 2}.row()})
	for cut := range list {
		edit := Edit(trip{id: 3}.row())
		f.Add(list[:cut], edit)
		f.Add(list, edit[:min(cut, len(edit))])
	}
	f.Fuzz(func(t *testing.T, list, edits []byte) {
		new(Editor).Apply(list, edits, Bound{Sole: true})
		edited, known := new(Editor).Apply(list, edits, Bound{Rows: 2, Limited: true})
		if rows, ok := AppendRows(nil, edited); known && (!ok || len(rows) > 2) {
			t.Errorf("made %q", edited)
		}
	})
}
