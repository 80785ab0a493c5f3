package watch

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/watching"
)

// byKey is a client that follows docs/watches.md, and so knows a watch only by its key.
type byKey struct {
	*rig
	sequence uint64
	rows     map[watching.ID]string
	covered  map[watching.ID]bool
	lease    clock.Instant
}

func newByKey() *byKey {
	return &byKey{rig: newRig(0), rows: map[watching.ID]string{}, covered: map[watching.ID]bool{}}
}

// entry has the digest of the row that the client last got.
func (c *byKey) entry(id watching.ID) watching.Entry {
	e := watching.Entry{ID: id, Key: fmt.Append(nil, "trips:", id)}
	if row, ok := c.rows[id]; ok {
		e.Digest = watching.DigestOf([]byte(row))
	}
	return e
}

// send makes a call, waits for its reply, and returns the rows that it brought.
func (c *byKey) send(entries ...watching.Entry) (rows []string) {
	answered := false
	c.Call(&Call{Set: Name{Chosen: "set"}, Sequence: c.sequence, Entries: entries,
		Encode: func(dst []byte, e *watching.Event) []byte {
			return fmt.Appendf(dst, "%d %d %q\n", e.ID, e.Status, e.Text)
		},
		Reply: func(reply Reply) {
			for line := range strings.Lines(string(reply.Events)) {
				var e watching.Event
				if _, err := fmt.Sscanf(line, "%d %d %q", &e.ID, &e.Status, &e.Text); err != nil {
					panic(err)
				}
				if c.covered[e.ID] = e.Status == read.Found || e.Status == watching.Unchanged; e.Status == read.Found {
					c.rows[e.ID], rows = string(e.Text), append(rows, string(e.Text))
				}
			}
			answered, c.lease = true, reply.Lease
		}})
	for c.sequence++; !answered; {
		c.pass(10 * time.Millisecond)
	}
	return rows
}

func (c *byKey) current(id watching.ID) bool { return c.covered[id] && c.now < c.lease }

// changeUnheard gives every key a new row, and has the node read it while no call waits.
func (c *byKey) changeUnheard(row string) {
	c.row = row
	c.pass(roundInterval)
}

func TestAKeyThatIsSentAgainGetsNoEventOfItsOldWatch(t *testing.T) {
	for name, entries := range map[string]func(*byKey) []watching.Entry{
		"with its digest": func(c *byKey) []watching.Entry { return []watching.Entry{c.entry(1)} },
		"removed and added": func(*byKey) []watching.Entry {
			return []watching.Entry{{ID: 1, Remove: true}, {ID: 1, Key: []byte("trips:1")}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newByKey()
			c.row = "live"
			c.send(c.entry(1), c.entry(2))
			c.changeUnheard("held")
			c.row = "live"
			if c.send(entries(c)...); c.rows[1] != "live" || !c.current(1) {
				t.Errorf("the client has %q, and that is current: %t", c.rows[1], c.current(1))
			}
			if c.rows[2] != "held" {
				t.Errorf("another key's event was lost: it has %q", c.rows[2])
			}
		})
	}
}

func TestTheFirstRowOfAKeyThatIsAddedAgainIsItsNewWatchs(t *testing.T) {
	c := newByKey()
	c.send(c.entry(1))
	c.changeUnheard("before the write")
	c.row = "written"
	if rows := c.send(watching.Entry{ID: 1, Remove: true}, c.entry(1)); !slices.Equal(rows, []string{"written"}) {
		t.Errorf("the rows were %q", rows)
	}
}

func TestNoLeaseCoversAKeyThatIsSentAgainAndMisses(t *testing.T) {
	const keys = 3000 // Their refusals fill several replies.
	c, all := newByKey(), make([]watching.Entry, keys)
	everyKey := func() []watching.Entry {
		for i := range all {
			all[i] = c.entry(watching.ID(i))
		}
		return slices.Clone(all)
	}
	for c.send(everyKey()...); len(c.rows) < keys; {
		c.send()
	}
	c.row = ""
	for call := range 8 {
		if call < 3 {
			c.send(everyKey()...)
		} else {
			c.send()
		}
		for id := range watching.ID(keys) {
			if c.current(id) {
				t.Fatalf("after call %d the lease covers key %d, which the node cannot read", call, id)
			}
		}
	}
	if c.now >= c.lease {
		t.Error("the set got no lease again, once its client had been told")
	}
}
