package probe

import (
	"encoding/json"
	"fmt"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

// askNotes has a batch read a primary's notes of its runs, if its set-up keeps any.
func askNotes(batch *postgres.Batch, notes *[]origin.Note) {
	askIfCallable(batch, "runs", "SELECT coalesce(freshet.runs(), 'null')", func(rows [][]string) error {
		return decodeNotes(rows[0][0], notes)
	})
}

// askIfCallable has a batch send a query in its next round trip, if the role can call a function of the set-up.
func askIfCallable(batch *postgres.Batch, function, sql string, take func(rows [][]string) error) {
	batch.Add("SELECT "+callableSQL+sqltext.Literal(function)+")", func(rows [][]string) error {
		if rows[0][0] == "t" {
			batch.Add(sql, take)
		}
		return nil
	})
}

func decodeNotes[Note any](text string, notes *[]Note) error {
	if err := json.Unmarshal([]byte(text), notes); err != nil {
		return fmt.Errorf("the sequences in schema freshet have been altered (%w); run the output of freshet setup on the primary", err)
	}
	return nil
}

// ruleOutReset reports whether the notes show the present run to have gone on in the last one's segment.
func ruleOutReset(notes []origin.Note, segment wal.LSN) bool {
	n := len(notes)
	return n > 1 && notes[n-1].Booted != notes[n-2].Booted && notes[n-1].Adjoins(notes[n-2], segment)
}
