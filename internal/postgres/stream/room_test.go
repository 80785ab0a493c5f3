package stream

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"weak"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres/room"
)

// It is not parallel, since the room is the process's.
func TestAStreamWithNoRoomForALargeRowNamesItsKey(t *testing.T) {
	var wide, values strings.Builder
	for i := range 300 {
		fmt.Fprintf(&wide, "c%d text, ", i)
		values.WriteString("repeat('x', 4000), ")
	}
	shard := shardtest.Start(t, pgtest.Options{})
	shard.SetUp("CREATE TABLE trips (" + strings.ReplaceAll(wide.String(), "text", "text STORAGE EXTERNAL") + "id bigint PRIMARY KEY)")
	r := follow(t, shard, shard.Primary())

	var others room.Room
	defer others.Release()
	for others.Take(300 << 10) {
	}
	r.expect("INSERT INTO trips VALUES ("+values.String()+"1)", "invalidate trips:1")
	r.expect("INSERT INTO trips (id, c0) VALUES (2, repeat('x', 1000000))", "invalidate trips:2")
	r.expect("DELETE FROM trips WHERE id = 2", "delete trips:2")

	others.Release()
	shard.Exec("INSERT INTO trips (id, c0) VALUES (3, repeat('x', 1000000))")
	if lines := describe(r.take()); len(lines) != 1 || !strings.HasPrefix(lines[0], "put trips:3 ") {
		t.Errorf("with room, got %.100q", lines)
	}
}

// Its room has been given back by then, and a quiet stream would hold the memory for good.
func TestADecoderKeepsNoPartOfAMessage(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	d, insert := s.decoder(t), s.insert(0, 1, strings.Repeat("x", 1000))
	held := weak.Make(&insert[0])
	feed(t, d, beginning(1), insert, ending(9))
	if runtime.GC(); held.Value() != nil {
		t.Error("the message is still in memory")
	}
	if commits := d.finished(); len(commits) != 1 {
		t.Errorf("got %d commits", len(commits))
	}
}
