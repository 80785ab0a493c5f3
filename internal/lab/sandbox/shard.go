package sandbox

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgproxy"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/relay"
	"github.com/freshet/freshet/internal/lab/workload"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres/setup"
)

// shard is a pgshard.Shard behind proxies, and the state of the faults that act on it.
type shard struct {
	sandbox *Sandbox
	number  int
	pg      *pgshard.Shard
	members []*member
	audit   *pgproxy.Audit
	streams pgproxy.Streams

	promoting sync.Mutex
	// elected is set once the first primary is being replaced.
	elected atomic.Bool

	mu sync.Mutex
	// term ends whenever the primary is struck or replaced, which restarts whatever relies on it.
	term    context.Context
	endTerm context.CancelFunc
}

// member is a server and the proxy that nodes, writers and replicas all reach it through.
type member struct {
	*pgshard.Member
	addr, dsn string
	zone      workload.Zone
	// everyone cuts off all traffic, and allButTier that of writers and replicas.
	everyone, allButTier relay.Valve
	rejoining            sync.Mutex
	// stopping counts the switchovers that are shutting it down.
	stopping atomic.Int32

	// The rest is guarded by shard.mu.
	pauses int
	delays []time.Duration
	// soleCopies counts the kills since which no other replica is known to have caught up.
	soleCopies int
}

func (m *member) healthy() bool {
	return m.stopping.Load() == 0 && m.Awake() && !m.everyone.IsShut() && !m.allButTier.IsShut()
}

func newShard(s *Sandbox, number int) *shard {
	sh := &shard{sandbox: s, number: number, audit: s.opts.Schema.NewAudit()}
	sh.term, sh.endTerm = context.WithCancel(s.life)
	return sh
}

func (sh *shard) start(ctx context.Context) (err error) {
	opts := sh.sandbox.opts
	sh.pg, err = pgshard.Start(ctx, pgshard.Options{
		Dir: opts.Dir, Number: sh.number, Replicas: opts.Replicas, Async: opts.Async, Host: host, Via: sh.addProxy,
		NoScouts: opts.NoScouts, Settings: opts.Settings,
	})
	if err != nil {
		return err
	}
	// The set-up SQL needs this shard's members, and only the number of the other shards.
	var members []config.Member
	for _, m := range sh.pg.Members {
		members = append(members, config.Member{Name: m.Name})
	}
	// With no nodes, nobody would admit a promoted server, and another cache that is measured here must not pay for the triggers.
	var interlock config.Interlock
	if opts.Nodes == 0 {
		interlock = config.InterlockOff
	}
	spec := config.Spec{
		Routing: sh.sandbox.routing(),
		Tables:  opts.Schema.Tables(),
		Shards:  slices.Repeat([]config.Shard{{Acks: opts.Acks, Interlock: interlock, Members: members}}, opts.Shards),
	}
	if app := opts.Application; app != nil {
		spec.Routing, spec.Tables = app.spec.Routing, slices.Clone(app.spec.Tables)
		err = app.create(ctx, sh.primary().dsn, sh.number, opts.Shards)
	} else {
		err = sh.pg.Primary().Exec(ctx, opts.Schema.SQL()+"; "+createEvents)
	}
	for i := range spec.Tables {
		spec.Tables[i].Interlock = cmp.Or(interlock, spec.Tables[i].Interlock)
	}
	if err == nil {
		err = sh.pg.Primary().Exec(ctx, setup.SQL(spec, keyspace.Shard(sh.number), pgshard.TierRole))
	}
	if err != nil {
		return fmt.Errorf("set up shard %d: %w", sh.number, err)
	}
	return sh.pg.CatchUp(ctx)
}

func (s *Sandbox) routing() keyspace.Routing {
	return keyspace.Routing{By: keyspace.Modulo, Buckets: len(s.gate.buckets)}
}

func (sh *shard) addProxy(server *pgshard.Member) (_ string, err error) {
	m := &member{Member: server, zone: sh.sandbox.zoneOf(sh.number + len(sh.members))}
	path := func(caller pgproxy.Caller) relay.Path {
		if !caller.Tier {
			return relay.Path{&m.everyone, &m.allButTier}
		}
		if n := sh.sandbox.nodeNamed(caller.Node); n != nil {
			return relay.Path{&m.everyone, &n.store}
		}
		return relay.Path{&m.everyone}
	}
	m.addr, err = sh.sandbox.listen(func(addr string) (*relay.Relay, error) {
		return pgproxy.Listen(pgproxy.Options{
			Listen: addr, Upstream: server.Addr, TierRole: pgshard.TierRole,
			Audit: sh.audit, Streams: &sh.streams, Path: path, RoundTrip: sh.sandbox.opts.StoreRoundTrip,
		})
	})
	m.dsn = server.DSNAt(m.addr)
	sh.members = append(sh.members, m)
	return m.addr, err
}

func (sh *shard) member(server *pgshard.Member) *member {
	return sh.members[slices.Index(sh.pg.Members, server)]
}

func (sh *shard) primary() *member { return sh.member(sh.pg.Primary()) }

func (sh *shard) replicas() []*member {
	var replicas []*member
	for _, server := range sh.pg.Replicas() {
		replicas = append(replicas, sh.member(server))
	}
	return replicas
}

func (sh *shard) awakeReplicas() []*member {
	return slices.DeleteFunc(sh.replicas(), func(m *member) bool { return !m.Awake() })
}

func (sh *shard) role(m *member) Role {
	switch {
	case m == sh.primary():
		return Primary
	case slices.Contains(sh.replicas(), m):
		return Replica
	default:
		return Replaced
	}
}

func (sh *shard) info() (info ShardInfo) {
	for _, m := range sh.members {
		info.Members = append(info.Members, MemberInfo{
			Name: m.Name, Zone: m.zone.String(), DSN: m.dsn, TierURL: pgshard.TierURLAt(m.addr), Role: sh.role(m),
			PID: m.LastPID(), State: stateOf(m.PID() != 0, m.Awake()),
		})
	}
	return info
}

func (sh *shard) locked(change func()) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	change()
}

func (sh *shard) newTerm() {
	sh.locked(func() {
		sh.endTerm()
		sh.term, sh.endTerm = context.WithCancel(sh.sandbox.life)
	})
}

// withPrimary runs a step that needs a healthy primary. It waits for one, and starts again if
// another fault strikes it meanwhile, so the step must be safe to repeat.
func (sh *shard) withPrimary(ctx context.Context, step func(context.Context, *member) error) error {
	for {
		sh.mu.Lock()
		term := sh.term
		sh.mu.Unlock()
		if p := sh.primary(); p.healthy() {
			attempt, cancel := context.WithCancel(term)
			detach := context.AfterFunc(ctx, cancel)
			err := step(attempt, p)
			detach()
			cancel()
			if err == nil {
				return nil
			}
			// A kill breaks connections a moment before the term ends.
			if sleep(term, 500*time.Millisecond) == nil {
				return err
			}
		}
		if err := sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}
