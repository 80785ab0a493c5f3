package fleet

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/bench/report"
	"github.com/freshet/freshet/internal/lab/bench/stops"
	"github.com/freshet/freshet/internal/lab/bench/trips"
	"github.com/freshet/freshet/internal/lab/bench/watch"
	"github.com/freshet/freshet/internal/lab/sandbox"
	"github.com/freshet/freshet/internal/lab/sandbox/pgproxy"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/relay"
	"github.com/freshet/freshet/internal/lab/workload"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/node/admin"
	"github.com/freshet/freshet/internal/postgres/setup"
)

// member is a PostgreSQL server on this host, and the proxy that the tier reaches it through.
type member struct {
	host          *Host
	shard, number int

	server  *pgshard.Spread
	proxy   *relay.Relay
	audit   *pgproxy.Audit
	streams pgproxy.Streams
}

func (m *member) start(ctx context.Context) (err error) {
	c := m.host.cluster
	var addrs []string
	for number := range membersPerShard {
		direct, _ := c.member(m.shard, number)
		addrs = append(addrs, direct.String())
	}
	direct, proxy := c.member(m.shard, m.number)
	m.audit = m.host.schema().NewAudit()
	m.proxy, err = pgproxy.Listen(pgproxy.Options{
		Listen: proxy.listen().String(), Upstream: direct.String(), TierRole: pgshard.TierRole, Audit: m.audit, Streams: &m.streams,
	})
	if err != nil {
		return err
	}
	settings := m.host.Workload.StoreSettings()
	settings["listen_addresses"] = direct.listen().host
	m.server, err = pgshard.StartSpread(ctx, pgshard.Options{
		Dir: m.host.Dir, Number: m.shard, Password: c.password(superuser), Settings: settings, NoScouts: m.host.Workload.NoScouts,
	}, addrs, m.number, c.password(pgshard.TierRole))
	if err != nil {
		return err
	}
	if m.number > 0 {
		return trips.AwaitLoad(ctx, m.server.DSN)
	}
	// These commits wait for the first replica.
	for _, sql := range []string{m.host.schema().SQL(), setup.SQL(m.host.spec(), keyspace.Shard(m.shard), pgshard.TierRole)} {
		if err := m.server.Exec(ctx, sql); err != nil {
			return fmt.Errorf("set up shard %d: %w", m.shard, err)
		}
	}
	return stops.LoadWithTrips(ctx, m.server.DSN, m.host.Workload, m.shard, len(c.Shards))
}

func (m *member) stop() {
	if m.proxy != nil {
		m.proxy.Close()
	}
	if m.server != nil {
		m.server.Resume()
		m.server.Close()
	}
}

// countReads returns the proxy's count once the run has ended.
func (m *member) countReads(ctx context.Context) report.OriginReads {
	h := m.host
	first, end := h.Start().Truncate(time.Second), h.at(h.Workload.Duration).Add(time.Second)
	watch.Until(ctx, end)
	return report.OriginReads{
		Shard: m.shard, From: first.Sub(h.Zero()), Step: pgproxy.Step, Keys: m.audit.Steps(first, end), Surcharge: m.audit.Surcharge(first, end),
	}
}

// memberFaults are those that each member of a shard runs by itself.
var memberFaults = []workload.Kind{workload.StreamDelay, workload.DecodeStall, workload.ReplayLag, workload.AddColumn}

func (m *member) disturb(ctx context.Context, f workload.Fault) error {
	if f.Do == workload.AddColumn {
		return m.addColumn(ctx)
	}
	ctx, cancel := context.WithDeadline(ctx, m.host.at(min(f.At+f.For, m.host.Workload.Duration)))
	defer cancel()
	switch f.Do {
	case workload.DecodeStall:
		m.server.StallDecoding(ctx)
	case workload.ReplayLag: // A primary ignores the delay.
		err := m.server.SetApplyDelay(f.Delay.Duration())
		<-ctx.Done()
		return errors.Join(err, m.server.SetApplyDelay(0))
	default:
		defer m.streams.Delay(f.Delay.Duration())()
		<-ctx.Done()
	}
	return nil
}

func (m *member) addColumn(ctx context.Context) error {
	if !isPrimary(ctx, m.server.DSN) {
		return nil
	}
	return m.server.Exec(ctx, sandbox.AddColumn)
}

func (m *member) elect(ctx context.Context, f workload.Fault) error {
	h := m.host
	watch.Until(ctx, h.at(f.At+*f.PromoteAfter))
	lost, _ := h.lostMember(f, m.shard)
	winner, err := m.server.Elect(ctx, lost)
	if err != nil || winner != m.server.Member {
		return err
	}
	h.Log.Info(winner.Name + " is promoted")
	if f.NotifyAfter == 0 {
		return nil
	}
	watch.Until(ctx, time.Now().Add(f.NotifyAfter.Duration()))
	tier := admin.Client{Secrets: config.Secrets{config.Secret(h.cluster.password("admin"))}}
	for number := range h.cluster.Nodes {
		_, http, _ := h.cluster.node(number)
		tier.Addrs = append(tier.Addrs, http.String())
	}
	return tier.Promoted(ctx, keyspace.Shard(m.shard), winner.Name)
}
