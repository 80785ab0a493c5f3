package freshettest

import (
	"bufio"
	"bytes"
	"maps"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/column"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/watching"
)

// lease is so long that a slow machine makes no watch lapse.
const lease = time.Minute

// watch is what a client has last been told of a key.
type watch struct {
	watching.Entry
	told   bool
	status read.Status
}

// serveWatches replies to each call once a watched key has changed, or the next call has come.
func (f *Fake) serveWatches(conn net.Conn, frames *bufio.Scanner) {
	calls := make(chan []watching.Entry, watching.MostCalls)
	go func() {
		defer close(calls)
		for frames.Scan() {
			entries, _ := wire.ParseWatch(bytes.Clone(frames.Bytes()[wire.HeaderBytes:]))
			calls <- entries
		}
	}()
	watches := map[watching.ID]*watch{}
	for entries, open := <-calls; open; {
		for _, e := range entries {
			if watches[e.ID] = (&watch{Entry: e}); e.Remove {
				delete(watches, e.ID)
			}
		}
		var types, events []byte
		overtaken := false
		for waiting, timeout := true, time.After(watching.LongestWait); waiting; {
			changed := f.nextChange()
			if types, events = f.events(watches); len(events) > 0 {
				break
			}
			select {
			case <-changed:
			case <-timeout:
				waiting = false
			case entries, open = <-calls:
				waiting, overtaken = false, true
			}
		}
		_, _ = conn.Write(wire.AppendChanges(types, lease, events)) // A failure ends the calls too.
		if !overtaken {
			entries, open = <-calls
		}
	}
}

func (f *Fake) nextChange() <-chan struct{} {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.changed
}

// events returns what is new, as far as that fits a reply, and the frames that must come before that.
func (f *Fake) events(watches map[watching.ID]*watch) (types, events []byte) {
	for _, id := range slices.Sorted(maps.Keys(watches)) {
		w := watches[id]
		answer := f.answer(&wire.Get{Key: w.Key, Token: w.Token})
		e := watching.Event{ID: id, Status: answer.Status, Token: answer.Token, Text: []byte(answer.Reason)}
		if answer.Status == read.Found || answer.Status == read.Absent {
			e.Digest, e.Text = watching.DigestOf(answer.Row), answer.Row
		}
		if (w.told && e.Status == w.status && e.Digest == w.Digest) || len(events) > wire.MaxGetBytes {
			continue
		}
		if e.Status == read.Refused {
			// A client lets a refused watch use up its lease, unless that same reply has only just covered it.
			events = wire.AppendEvent(wire.AppendEvent(events, &e), &watching.Event{ID: id, Status: watching.Unchanged, Token: w.Token})
		}
		table, _, _ := strings.Cut(string(w.Key), ":")
		types, events = wire.AppendTypes(types, table, column.Type{Kinds: column.Free}), wire.AppendEvent(events, &e)
		w.told, w.status, w.Digest = true, e.Status, e.Digest
	}
	return types, events
}
