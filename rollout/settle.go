package rollout

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/model/token"
)

// settling asks the nodes, beside a query, which of a session's parts they would drop. They do so once the primary
// shows a part and no failover can lose it. Only they can tell the second, or tell a stalled commit from a long statement.
// No query needs their answer, so they may be down.
type settling struct {
	parts   []token.Part
	settled atomic.Pointer[[]token.Part]
	// shown ends once no part of a read is left.
	shown context.Context
}

// settleTime is how long nodes take to drop a new part, with time to spare.
const settleTime = bound + time.Second

// servedEvery spares most hits a write to memory that all share.
const servedEvery = 64

// settle goes on until ctx ends. Any read will do, so it also tries another key than one that Freshet may be refusing.
func (r *Rollout) settle(ctx context.Context, key string, parts []token.Part) *settling {
	if len(parts) == 0 {
		return &settling{shown: context.Background()}
	}
	shown, allShown := context.WithCancel(context.Background())
	s, keys := &settling{parts: parts, shown: shown}, []string{key, *cmp.Or(r.served.Load(), &key)}
	go func() {
		for turn := 0; ctx.Err() == nil; turn++ {
			if s.ask(ctx, r.client, keys[turn%len(keys)]) && !slices.ContainsFunc(s.left(), func(part token.Part) bool { return part.Seen() }) {
				allShown()
				return
			}
			time.Sleep(2 * lookInterval)
		}
	}()
	return s
}

func (s *settling) ask(ctx context.Context, client *freshet.Client, key string) (answered bool) {
	// With a key of their own, they stay apart from the part that this read may add.
	marked := slices.Clone(s.parts)
	for i := range marked {
		marked[i].Key = []byte(token.NoKey)
	}
	probe, err := client.ResumeSession(string(token.Append(nil, marked)))
	if err == nil {
		_, err = probe.Get(ctx, key)
	}
	if err != nil {
		return false
	}
	kept, _ := token.Parse(nil, []byte(probe.Token())) // A session's own token is well formed.
	kept = slices.DeleteFunc(kept, func(part token.Part) bool { return len(part.Key) > 0 && string(part.Key) != token.NoKey })
	s.settled.Store(new(exceptShardsOf(s.parts, kept)))
	return true
}

// done returns the parts that the nodes have dropped, and whether they have answered.
func (s *settling) done() ([]token.Part, bool) {
	if settled := s.settled.Load(); settled != nil {
		return *settled, true
	}
	return nil, false
}

func (s *settling) left() []token.Part {
	settled, _ := s.done()
	return exceptShardsOf(s.parts, settled)
}

func exceptShardsOf(parts, others []token.Part) []token.Part {
	return slices.DeleteFunc(slices.Clone(parts), func(part token.Part) bool {
		return slices.ContainsFunc(others, func(other token.Part) bool { return other.Shard == part.Shard })
	})
}

// await waits until the primaries or the nodes say that the primaries show all that the session has seen.
func (s *settling) await(ctx context.Context, ps *primaries) error {
	ctx, cancel := context.WithTimeout(ctx, settleTime)
	defer cancel()
	defer context.AfterFunc(s.shown, cancel)()
	looking, stop := context.WithTimeout(ctx, bound)
	defer stop()
	err := ps.await(looking, s.parts)
	if err == nil {
		return nil
	}
	<-looking.Done()
	if _, answered := s.done(); answered {
		<-ctx.Done()
	}
	if s.shown.Err() != nil {
		return nil
	}
	return err
}
