package traffic

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/lab/bench/check"
	"github.com/freshet/freshet/internal/lab/bench/trips"
)

// handoverGap spaces the sessions that all generators together hand over, each of which costs the store a commit.
const handoverGap = 10 * time.Millisecond

// Portable is a Target whose sessions can go on in another process.
type Portable interface {
	Save(Session) string
	Resume(saved string) (Reader, error)
}

// rooted stands in for a target whose sessions cannot move. Its generators send the same notices and make
// the same reads, unjudged, so that the bench's own cost is the same for every target.
type rooted struct{ Reader }

func (rooted) Save(Session) string             { return "" }
func (r rooted) Resume(string) (Reader, error) { return r.Reader, nil }

func (g *Generator) portable() Portable {
	if portable, ok := g.target.(Portable); ok {
		return portable
	}
	return rooted{g.target}
}

// handover is a session on its way to the next generator, with the write that it has just made.
type handover struct {
	Session string
	ID      trips.ID
	Rev     trips.Rev
}

// offer hands a session over if the last one has left.
func (g *Generator) offer(s check.Session, id trips.ID, v trips.Version) {
	if g.Share.Generators > 1 && v.Present() && len(g.handovers) == 0 {
		select {
		case g.handovers <- handover{g.portable().Save(g.sessions[s].Session), id, v.Rev}:
		default:
		}
	}
}

// handOver passes sessions round the generators until ctx ends. They go by NOTIFY, through the primary
// of the first shard, since generators know no address of each other. Those that meet a failover are lost.
func (g *Generator) handOver(ctx context.Context) {
	if g.Share.Generators == 1 {
		return
	}
	channel := func(generator int) string { return fmt.Sprint("generator", generator%g.Share.Generators) }
	var all sync.WaitGroup
	defer all.Wait()
	all.Go(func() {
		g.onFirstPrimary(ctx, func(conn *pgx.Conn) (err error) {
			for ; err == nil; time.Sleep(handoverGap * time.Duration(g.Share.Generators)) {
				select {
				case h := <-g.handovers:
					text, _ := json.Marshal(h) // Numbers and strings always encode.
					_, err = conn.Exec(ctx, "SELECT pg_notify($1, $2)", channel(g.Share.Generator+1), string(text))
				case <-ctx.Done():
					err = ctx.Err()
				}
			}
			return err
		})
	})
	g.onFirstPrimary(ctx, func(conn *pgx.Conn) error {
		if _, err := conn.Exec(ctx, "LISTEN "+channel(g.Share.Generator)); err != nil {
			return err
		}
		for {
			var h handover
			notice, err := conn.WaitForNotification(ctx)
			if err == nil {
				err = json.Unmarshal([]byte(notice.Payload), &h)
			}
			if err != nil {
				return err
			}
			all.Go(func() { g.takeOver(ctx, g.portable(), h) })
		}
	})
}

func (g *Generator) takeOver(ctx context.Context, portable Portable, h handover) {
	session, err := portable.Resume(h.Session)
	if err != nil {
		g.Checker.Report(check.ReadYourWrites, "another generator's session could not be resumed: "+err.Error())
		return
	}
	view := trips.TripRow
	if g.stops != nil {
		view = rand.N(trips.Views)
	}
	read := check.Read{Key: trips.Foreign(h.ID).With(view), Session: check.NoSession, Start: g.Now()}
	row, err := session.Get(ctx, view.CacheKey(h.ID))
	if _, unjudged := portable.(rooted); err == nil && !unjudged {
		read.End = g.Now()
		g.Checker.HandedOver(read, h.Rev, row)
	}
}

// onFirstPrimary calls use with a new connection whenever it has failed, until ctx ends.
func (g *Generator) onFirstPrimary(ctx context.Context, use func(*pgx.Conn) error) {
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		route, err := g.Router(ctx, 0)
		if err != nil {
			continue
		}
		conn, err := pgx.Connect(ctx, route.DSN)
		if route.Done(); err == nil {
			_ = use(conn) // The next connection may do better.
			conn.Close(ctx)
		}
	}
}
