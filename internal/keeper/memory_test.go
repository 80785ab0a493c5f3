package keeper

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keeper/stream"
	"github.com/freshet/freshet/internal/model/origin"
)

// sharing returns keepers of one node, each with a stream.
func sharing(count int) []*script { return sharingMemory(count, new(Memory)) }

func sharingMemory(count int, memory *Memory) (keepers []*script) {
	for range count {
		s := newScript(config.AcksPrimary, "a", "b")
		s.Keeper = New(s.now, Config{Spec: s.config.Spec, Nodes: 1, Memory: memory}, 1, s)
		s.pass(time.Second)
		keepers = append(keepers, s)
	}
	return keepers
}

// write streams one commit, and lets 10 ms pass.
func (s *script) write(rows int, row []byte) {
	commit := origin.Commit{End: s.samples[0].Held + 1, Catalog: s.Catalog(), Changes: make([]origin.Change, rows)}
	for i := range commit.Changes {
		commit.Changes[i] = origin.Change{Key: "trips:" + strconv.Itoa(i), Row: row}
	}
	for i := range s.samples {
		s.samples[i].Held, s.samples[i].Replayed = commit.End, commit.End
	}
	s.StreamProgress(s.now, s.streamID, []origin.Commit{commit}, commit.End)
	s.pass(10 * time.Millisecond)
}

func heldBy(keepers []*script) (bytes int) {
	for _, s := range keepers {
		for _, r := range s.stream.Log().Records {
			for _, change := range r.Changes {
				bytes += 64 + len(change.Key) + len(change.Row)
			}
		}
	}
	return bytes
}

func TestTheLogsOfANodeShedRowsBeforeTheyForgetKeys(t *testing.T) {
	keepers, row := sharing(16), make([]byte, 8<<10)
	for range 1500 {
		for _, s := range keepers {
			s.write(4, row)
		}
	}
	if held := heldBy(keepers); held > stream.LogBytes+1<<20 || held < stream.LogBytes/2 {
		t.Errorf("the logs hold %d MB", held>>20)
	}
	for _, s := range keepers {
		oldest, newest := s.stream.Log().Records[0].Changes[0], s.stream.Log().Records[len(s.stream.Log().Records)-1].Changes[0]
		if s.stream.Log().Base != 100 || oldest.Op != origin.Invalidate || newest.Op != origin.Put {
			t.Errorf("a log starts at %s with op %d, and ends with op %d", s.stream.Log().Base, oldest.Op, newest.Op)
		}
	}
}

func TestLogsWithExtraMemoryKeepTheirRows(t *testing.T) {
	keepers, row := sharingMemory(4, &Memory{Extra: 2 * stream.LogBytes}), make([]byte, 8<<10)
	for range 500 {
		for _, s := range keepers {
			s.write(8, row)
		}
	}
	if held := heldBy(keepers); held < 500*4*8*len(row) {
		t.Errorf("the logs hold %d MB, and have shed rows", held>>20)
	}
}

func TestAFloodOfKeysLeavesRoomForRowsAndForOtherShards(t *testing.T) {
	keepers, row := sharing(4), make([]byte, 100)
	flooded, quiet := keepers[0], keepers[1]
	for range 500 {
		flooded.write(2000, row)
		quiet.write(1, row)
	}
	if held := heldBy(keepers); held > stream.LogBytes+1<<20 {
		t.Errorf("the logs hold %d MB", held>>20)
	}
	if last := flooded.stream.Log().Records[len(flooded.stream.Log().Records)-10]; last.Changes[0].Op != origin.Put {
		t.Error("the flooded shard's rows are shed before nodes can take them")
	}
	if quiet.stream.Log().Base != 100 || quiet.stream.Log().Records[0].Changes[0].Op != origin.Put {
		t.Error("the quiet shard has paid for the flood")
	}
}

func TestCommitsThatNoProbeValidatesEndTheStreamAtTheLimit(t *testing.T) {
	keepers := sharing(1)
	s := keepers[0]
	s.silent[s.source] = true
	for range 12 {
		if s.write(100_000, nil); heldBy(keepers) > stream.MostLogBytes {
			t.Fatalf("the log holds %d MB", heldBy(keepers)>>20)
		}
	}
	if !strings.Contains(s.stream.Problem(s.now), "too many commits") {
		t.Error("the stream goes on")
	}
}

func TestStreamsThatHeedTheirChokingWorkOffTheirBacklogs(t *testing.T) {
	changes := []origin.Change{{Key: "trips:" + strings.Repeat("7", 64<<10)}}
	for _, heeds := range []bool{true, false} {
		keepers, ended := sharing(16), false
		// All streams bring their keys as fast as they are let, as after a pause of the node.
		for range 2 * stream.MostLogBytes / len(keepers) / len(changes[0].Key) {
			for _, s := range keepers {
				at := s.samples[0].Held + 1
				for i := range s.samples {
					s.samples[i].Held, s.samples[i].Replayed = at, at
				}
				s.StreamProgress(s.now, s.streamID, []origin.Commit{{End: at, Catalog: s.Catalog(), Changes: changes}}, at)
				ended = ended || !s.stream.Open()
				for heeds && s.StreamChoked() {
					s.pass(10 * time.Millisecond)
				}
			}
		}
		if ended == heeds {
			t.Errorf("the streams heed their choking: %t, and one was ended: %t", heeds, ended)
		}
	}
}
