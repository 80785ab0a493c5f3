package probe

import (
	"math"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/released"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/ticket"
	"github.com/freshet/freshet/internal/model/token"
)

// firstOfTwo returns a shard that is to own buckets 0 and 2 of four.
func firstOfTwo(t *testing.T) *shardtest.Shard {
	shard := shardtest.Start(t, pgtest.Options{})
	shard.Spec.Routing.Buckets, shard.Spec.Shards = 4, append(shard.Spec.Shards, shard.Spec.Shards[0])
	return shard
}

func TestAPrimaryTellsAllThatItTakesToMeetAndJudgeTickets(t *testing.T) {
	t.Parallel()
	shard := firstOfTwo(t)
	shard.SetUp(shardtest.Trips)
	m := shard.Primary()
	conn := pgtest.Connect(t, m.DSN)
	take := func(sql string) *token.Part {
		t.Helper()
		var text string
		shardtest.Must(t, conn.QueryRow(t.Context(), sql+" RETURNING freshet.ticket()").Scan(&text))
		parts, err := token.Parse(nil, []byte(text))
		shardtest.Must(t, err)
		return &parts[0]
	}
	committed := take("INSERT INTO trips VALUES (4)")
	_, err := conn.Exec(t.Context(), "BEGIN")
	shardtest.Must(t, err)
	unfinished := take("INSERT INTO trips VALUES (2)")
	shard.Exec("INSERT INTO trips VALUES (6)")

	p := open(t, shard, m)
	for range 5 { // The later ones only glance.
		s := p.take(none)
		snapshot := ticket.SnapshotOf(s.Snapshot, s.FlushedAfter, s.After)
		if !snapshot.Ended(committed) || snapshot.Ended(unfinished) || snapshot.Through < unfinished.Mark() || s.Tickets == nil || len(s.Tickets.Notes) > 0 {
			t.Fatalf("the snapshot is %+v, and the tickets %+v", snapshot, s.Tickets)
		}
	}

	m.Kill()
	shardtest.Must(t, m.Start(t.Context()))
	notes := p.until("the primary is back", func(origin.Sample) bool { return true }).Tickets
	if verdict := ticket.Judge(unfinished, notes.Notes, nil); verdict != ticket.NeedsPage || len(notes.Pages) > 0 {
		t.Fatalf("the verdict is %v by %+v", verdict, notes)
	}
	page := func(number uint64) *ticket.Page {
		s, err := p.Ask(t.Context(), origin.Question{Page: &origin.PagePermit{Number: number, Void: math.MaxInt64}})
		shardtest.Must(t, err)
		return s.Page
	}
	late := origin.PagePermit{Number: unfinished.ID.Page(), Void: origin.ServerTime(time.Now().Add(-time.Second).UnixMicro())}
	if s, err := p.Ask(t.Context(), origin.Question{Page: &late}); err != nil || s.Page != nil {
		t.Errorf("a void permit read a page, or failed the probe: %v", err)
	}
	judge := func(notes []ticket.Note, page *ticket.Page) {
		t.Helper()
		if kept, lost := ticket.Judge(committed, notes, page), ticket.Judge(unfinished, notes, page); kept != ticket.Kept || lost != ticket.Lost {
			t.Errorf("the commit is %v, and the open transaction %v", kept, lost)
		}
	}
	judge(notes.Notes, page(unfinished.ID.Page()))
	if last := ticket.ID(math.MaxUint64); !page(last.Page()).Has(last) {
		t.Error("the last page cannot be read")
	}

	shardtest.Release(t, m, "{0,2}")
	emptied := p.until("the shard is empty", func(s origin.Sample) bool { return len(s.Ownership.Owned()) == 0 }).Tickets
	if len(emptied.Pages) != 1 {
		t.Fatalf("an empty shard has %d pages", len(emptied.Pages))
	}
	judge(emptied.Notes, &emptied.Pages[0])
}

func TestASessionNoticesTheSetUpThatBringsTickets(t *testing.T) {
	t.Parallel()
	shard := firstOfTwo(t)
	shard.Exec(shardtest.Trips)
	shard.Exec(released.Format5.SetUp(t, 0))
	p := open(t, shard, shard.Primary())
	if s, err := p.Ask(t.Context(), origin.Question{Page: &origin.PagePermit{Void: math.MaxInt64}}); err != nil || s.Tickets != nil || s.Page != nil {
		t.Fatalf("under format 5: %+v, %v", s.Tickets, err)
	}
	shard.SetUp("SELECT")
	if p.take(none).Tickets == nil {
		t.Error("the next probe shows no tickets")
	}
}
