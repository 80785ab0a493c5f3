// Package rollout moves an application's reads to Freshet in steps that can be checked and undone.
//
// Wrap each present query in [GetOn] or [ListOn]. At first the query still answers every read, and a sample is compared with
// Freshet in the background. [Rollout.SetShare] then lets Freshet answer more and more, and for a limited number of
// the reads that it fails, the query answers after all. docs/adopting.md has the steps.
//
// A read uses the session that its context carries, if any: see [freshet.WithSession] and [freshet.Client.Middleware].
package rollout

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/token"
)

// bound is how stale a plain read may be.
const bound = 2 * time.Second

// Ready is a share that moves no user, but keeps the promises of sessions as at any share above 0. If several processes
// serve a user, give it to all of them before any gets more, and again before any goes back to 0. Only Get and List need it.
const Ready = math.SmallestNonzeroFloat64

// Options configure a Rollout. With none, it only runs the queries.
type Options struct {
	// Sample is the part of all reads that is compared, from 0 to 1.
	Sample float64
	// Share is the part that Freshet answers, from 0 to 1.
	Share float64
	// Shards has the pools of each shard, in order, for GetOn and ListOn. With them, each query's server is checked, even at a share of 0.
	// So leave them out while you only compare. A share above 0 needs them.
	Shards []Shard
	// Primaries take the place of Shards for Get and List. They lead to the primary of each shard, in order.
	Primaries []Primary
	// MaxLag is the most that a query's answer can be behind the primary. A difference counts as wrong once it has lasted
	// three times as long. The default is 10 s. The least is 2 s, which suits queries of the primary. Cookies allow for an hour at most.
	// With Shards it is not used, since no replica answers that is further behind.
	MaxLag time.Duration
	// Fallbacks is how many queries may start in a second, and how many may run at once, for reads that Freshet has failed.
	// Every Rollout of every process has that many. The default is 10, and a negative number allows none.
	Fallbacks int
	// OnWrong, if set, is told of each comparison that counts as wrong. It is called concurrently, in the background.
	OnWrong func(Mismatch)
}

// Rollout has the settings, limits and counts of some reads that move together. It is safe for concurrent use.
type Rollout struct {
	client    *freshet.Client
	sample    atomic.Uint64 // the bits of a float64
	share     share
	fallbacks allowance
	primaries *primaries
	// lenders has an element for each of Options.Shards.
	lenders []*lender
	// insides are those of the client, with no session's tokens.
	insides token.Insides
	shadow  *shadow
	// served is a key that Freshet has lately answered.
	served atomic.Pointer[string]

	fromQuery, fromFreshet, fellBack, failed atomic.Uint64
}

// New returns a Rollout that reads through a client. Close it before the client.
func New(client *freshet.Client, options Options) (*Rollout, error) {
	if len(options.Shards) > 0 && len(options.Primaries) > 0 {
		return nil, errors.New("rollout: give Options.Shards for GetOn and ListOn, or Options.Primaries for Get and List; make two Rollouts to use both")
	}
	lag := max(bound, cmp.Or(options.MaxLag, 10*time.Second))
	r := &Rollout{client: client, primaries: newPrimaries(options.Primaries, lag)}
	if len(options.Shards) > 0 {
		lag = bound
		if err := r.borrowFrom(options.Shards); err != nil {
			return nil, err
		}
	}
	r.shadow, r.share.lag, r.fallbacks.limit = newShadow(lag, options.OnWrong), lag, cmp.Or(options.Fallbacks, 10)
	r.SetSample(options.Sample)
	if err := r.SetShare(options.Share); err != nil {
		return nil, err
	}
	if len(r.primaries.shards) > 0 {
		r.insides = token.InsidesFrom(freshet.WithSession(context.Background(), client.NewSession()))
	}
	for _, p := range r.primaries.shards {
		p.split = r.insides.Split
	}
	if len(options.Primaries) > 0 {
		r.insides.Noting.Start(func() keyspace.Badge { return r.primaries.shards[0].runs.last().badge })
	}
	return r, nil
}

// SetSample changes Options.Sample.
func (r *Rollout) SetSample(sample float64) { r.sample.Store(math.Float64bits(sample)) }

// SetShare changes Options.Share at once. Reads are picked by their user (see [WithUser]), or else by their key. Every process
// picks the same ones, and a larger share includes a smaller one's.
//
// Under Get and List, while the share is above 0, a session's token notes each query that answers it. For the next 2 s, all of that session's reads from
// Freshet wait as strict ones do, in whichever process, so that none is older than what the query showed.
// And a session that has seen a change of the last 2 s in Freshet stays there, whatever the share above 0, until it sees none.
// At 0 its query waits for the primary instead. Give all processes a new share within 10 s.
//
// It fails only for a share above 0 with neither Options.Shards nor Options.Primaries.
func (r *Rollout) SetShare(share float64) error {
	if share > 0 && len(r.primaries.shards) == 0 {
		return errors.New("rollout: a share above 0 needs Options.Shards, or for Get and List, Options.Primaries; list each shard there, in order")
	}
	r.share.set(share)
	return nil
}

// Close ends the comparisons that are under way, and waits for their queries. Reads still work, but none is compared.
func (r *Rollout) Close() { r.shadow.close() }
