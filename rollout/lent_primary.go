package rollout

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

// lender is one of Options.Shards.
type lender struct {
	pools Shard
	// primary asks whichever server the primary's pool leads to.
	primary *primary

	mu sync.Mutex
	// known has the primaries that lent connections have lately led to, oldest first.
	known []*knownPrimary
}

// maxKnown is more primaries than a shard's pools lead to at once. To forget one only costs a question.
const maxKnown = 4

// knownPrimary is what the connections to one run of a primary have said of it.
type knownPrimary struct {
	log     logName
	lookout *lookout
	// last is a recent answer. All that secured showed is flushed, and held by the quorum if there is one.
	last, secured atomic.Pointer[run]
}

func (l *lender) primaryOf(log logName) *knownPrimary {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.IndexFunc(l.known, func(p *knownPrimary) bool { return p.log == log }); i >= 0 {
		return l.known[i]
	}
	p := &knownPrimary{log: log, lookout: newLookout(l.primary.shard)}
	l.known = append(l.known[max(0, len(l.known)-maxKnown+1):], p)
	return p
}

// lentPrimary is a primary that shows all that it has of the session's token. Only its own connection is asked.
type lentPrimary struct {
	*vetting
	known *knownPrimary
	// These are from before and after the query.
	before, present run
}

var errUnshown = errors.New("the primary may not show what the session saw, since a commit is stalled or a long statement writes a cached table")

func (v *vetting) admitPrimary(ctx context.Context, ask Primary, here sight) (lentServer, error) {
	ctx, cancel := context.WithTimeout(ctx, bound)
	defer cancel()
	p := &lentPrimary{vetting: v, known: v.shard.primaryOf(here.log)}
	if last := p.known.last.Load(); last != nil && last.epoch == here.epoch && !last.Unadmitted {
		p.before = *last
	} else if err := p.describe(ctx, ask, &p.before); err != nil {
		return nil, err
	}
	p.before.learnCommits(ctx, ask, v.own...)
	if err := v.checkPrimary(p.before); err != nil {
		return nil, err
	}
	if p.showsAllSeen() {
		return p, nil
	}
	if err := p.known.lookout.lookIfDue(ctx, ask); err != nil || p.showsAllSeen() {
		return p, err
	}
	if v.reads == nil {
		v.reads = v.settleBeside(slices.DeleteFunc(slices.Clone(v.own), p.before.disowns))
	}
	return nil, errUnshown
}

func (p *lentPrimary) describe(ctx context.Context, ask Primary, into *run) error {
	now, err := nextRun(ctx, ask, p.shard.primary.shard, p.before)
	if err == nil {
		*into = now
		p.known.last.Store(&now)
	}
	return err
}

// showsAllSeen reports whether this primary, or the nodes on its behalf, have said that it shows what Freshet and the replicas showed the session.
func (p *lentPrimary) showsAllSeen() bool {
	answered, ever := p.replicaAnswered()
	all := !ever || p.known.lookout.shows(answered)
	if p.reads != nil && p.reads.shown.Err() != nil {
		if this, _ := p.proved(p.known.log); this {
			return all
		}
	}
	for _, part := range p.own { // Each part's first sighting must precede the next look.
		if part.Seen() && !p.before.disowns(part) && !p.known.lookout.shows(p.primaries.logged(part)) {
			all = false
		}
	}
	return all
}

func (p *lentPrimary) measure(ctx context.Context, ask Primary) error {
	ctx, cancel := context.WithTimeout(ctx, spare(ctx, bound))
	defer cancel()
	if err := p.describe(ctx, ask, &p.present); err != nil {
		return err
	}
	if !p.present.continues(p.before) {
		return errChanged
	}
	if secured := p.known.secured.Load(); secured != nil && secured.snapshot == p.present.snapshot {
		p.present.flushed = max(p.present.flushed, secured.flushed)
		return nil
	}
	return p.secure(ctx, ask)
}

// secure waits until every later proof covers what the query may have shown: see flush.go and quorumSQL.
func (p *lentPrimary) secure(ctx context.Context, ask Primary) error {
	if origin.PrimaryUpper(p.present.end.LSN) > p.present.flushed {
		var flushed int64
		if err := ask(ctx, `SELECT (freshet.flushed() - '0/0')::bigint`, &flushed); err != nil {
			return fmt.Errorf("wait for the primary to flush what the query may have shown: %w", err)
		}
		p.present.flushed, p.present.end.LSN = wal.LSN(flushed), max(p.present.end.LSN, wal.LSN(flushed))
	}
	if _, err := askQuorum(ctx, ask); err != nil {
		return fmt.Errorf("wait for the quorum to hold what the query may have shown: %w", err)
	}
	p.known.secured.Store(new(p.present))
	return nil
}

func (p *lentPrimary) vouch(context.Context) (run, token.Part, error) {
	return p.present, p.present.witness(), nil
}
