package rollout

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/trail"
)

// routes say which keys a shard has, as its set-up knows them.
type routes struct {
	shard  keyspace.Shard
	tables map[string]keyspace.Table
	// owned has a 1 for each of its buckets, and moves its claims on those that it has taken or released.
	owned string
	moves origin.Ownership
	// seized has the buckets that it has ever seized.
	seized keyspace.Buckets
	// lines are its receipts.
	lines trail.Lines
	at    time.Time
}

const routesSQL = `SELECT buckets, freshet.owned_buckets()::text,
  (SELECT coalesce(json_agg(k), '[]')::text FROM (SELECT prefix, kinds, route, method, function, bounds FROM freshet.keys) k),
  (SELECT coalesce(json_agg(c ORDER BY bucket), '[]')::text FROM (SELECT bucket, epoch, owned, owned AND digest = epoch AS seized,
      CASE WHEN NOT owned OR digest & 4294967295 = epoch THEN (digest >> 32) & 4294967295 | 1 END AS rows
    FROM freshet.ownership LEFT JOIN freshet.released USING (bucket) WHERE epoch > 1) c),
  (SELECT coalesce(json_agg(~bucket), '[]')::text FROM freshet.released WHERE bucket BETWEEN -buckets AND -1 AND digest IS NOT NULL),
  format >= 6
FROM freshet.shard`

func noRoutes(shard int) routes {
	return routes{shard: keyspace.Shard(shard), tables: map[string]keyspace.Table{}, at: time.Now()}
}

func askRoutes(ctx context.Context, ask Primary, shard int) (routes, error) {
	rs, buckets, text, claims, seized := noRoutes(shard), 0, "[]", "[]", "[]"
	if err := ask(ctx, routesSQL, &buckets, &rs.owned, &text, &claims, &seized, &rs.moves.KeepsReceipts); err != nil {
		return rs, err
	}
	var tables []struct {
		Prefix, Function string
		Kinds, Bounds    []string
		Route            int
		Method           keyspace.Method
	}
	err := errors.Join(json.Unmarshal([]byte(text), &tables), json.Unmarshal([]byte(claims), &rs.moves.Claims), json.Unmarshal([]byte(seized), &rs.seized))
	for _, t := range tables {
		table := keyspace.Table{Name: t.Prefix, RouteColumn: t.Route - 1, Routing: keyspace.Routing{By: t.Method, Buckets: buckets, Function: t.Function, Bounds: t.Bounds}}
		for _, kind := range t.Kinds {
			table.Key = append(table.Key, keyTypeOf(kind))
		}
		rs.tables[t.Prefix] = table
	}
	if err != nil {
		return rs, err
	}
	err = rs.askReceipts(ctx, ask, buckets)
	return rs, err
}

func keyTypeOf(kind string) keyspace.KeyType {
	for t := keyspace.Int64; t <= keyspace.Enum; t++ {
		if t.Kind() == kind {
			return t
		}
	}
	return keyspace.Text
}

// place is what a shard knows of a key.
type place struct {
	cached, here bool
	// claim is zero if the shard has never had the key's bucket.
	claim origin.Claim
}

func (rs routes) place(key string) place {
	name, _ := keyspace.TableName(key)
	table, cached := rs.tables[name]
	switch {
	case !cached:
		return place{}
	case table.Routing.By == keyspace.Whole:
		return place{cached: true, here: slices.Contains(table.Routing.Bounds, strconv.Itoa(int(rs.shard)))}
	case table.RouteColumn >= 0 && table.RouteColumn < len(table.Key):
		if bucket, err := table.Bucket(key); err == nil {
			return rs.placeOf(bucket)
		}
	}
	// The tables of a shard with every bucket need not fit the routing.
	alone := rs.owned != "" && !strings.Contains(rs.owned, "0")
	return place{cached: alone, here: alone}
}

func (rs routes) placeOf(bucket keyspace.Bucket) place {
	claim, moved := rs.moves.Claim(bucket)
	if !moved && int(bucket) < len(rs.owned) && rs.owned[bucket] == '1' {
		claim = origin.Claim{Bucket: bucket, Epoch: origin.FirstEpoch, Owned: true}
	}
	return place{cached: true, here: claim.Owned, claim: claim}
}

// owner returns the primary of a key's shard, or nil unless just one has the key. It also reports whether nodes may serve the key at all.
// All are asked now and then, since a shard does not hear that another has seized its buckets.
func (ps *primaries) owner(ctx context.Context, key string) (_ *primary, cached bool) {
	ps.refresh(ctx, bound, shortWait)
	if p, cached := ps.lastOwner(key); !cached || p != nil && !p.running.failed.Load() {
		return p, cached
	}
	ps.refresh(ctx, 0, bound)
	return ps.lastOwner(key)
}

func (ps *primaries) whyNoOwner() error {
	for _, p := range ps.shards {
		if p.running.failed.Load() {
			return fmt.Errorf("%w (shard %d: %s)", errNoOwner, p.shard, (*p.running.cause.Load()).Error())
		}
	}
	return errNoOwner
}

// refresh asks the primaries whose last answer is over some age. Without a new one, that stands.
func (ps *primaries) refresh(ctx context.Context, age, wait time.Duration) {
	lately := time.Now().Add(-age)
	ctx, cancel := context.WithTimeout(ctx, spare(ctx, wait))
	defer cancel()
	for _, p := range ps.shards {
		p.running.join(ctx, lately)
	}
	for _, p := range ps.shards {
		if p.runs.last().at.Before(lately) && !p.running.openFor(wait) && !p.running.failed.Load() {
			_, _ = p.running.since(ctx, lately)
		}
	}
}

// lastOwner prefers a primary that answers to one that has fallen silent, unless that one has had the key since.
func (ps *primaries) lastOwner(key string) (_ *primary, cached bool) {
	var heard, silent []*primary
	answered, heardEpoch, silentEpoch := false, keyspace.Epoch(0), keyspace.Epoch(0)
	for _, p := range ps.shards {
		rs := p.runs.last().routes
		place := rs.place(key)
		if p.running.failed.Load() {
			silentEpoch = max(silentEpoch, place.claim.Epoch)
		}
		if place.here && p.running.failed.Load() {
			silent = append(silent, p)
		} else if place.here {
			heard, heardEpoch = append(heard, p), place.claim.Epoch
		}
		answered, cached = answered || rs.tables != nil, cached || place.cached
	}
	if len(heard) == 0 || heardEpoch < silentEpoch {
		heard = silent
	}
	if len(heard) == 1 {
		return heard[0], true
	}
	return nil, cached || !answered
}
