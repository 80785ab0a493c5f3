package e2e

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/url"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox/pgproxy"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/sandbox/relay"
)

// tripsSchema starts every shard with the same rows, so an answer from the wrong shard is a stale one.
const tripsSchema = `CREATE TABLE trips (id bigint PRIMARY KEY, rev bigint);
	INSERT INTO trips SELECT id, 0 FROM generate_series(0, 999) id;`

func tripKey(id int) string      { return fmt.Sprint("trips:", id) }
func tripRow(id, rev int) string { return fmt.Sprintf(`{"id":%d,"rev":%d}`, id, rev) }

// layout describes a system. The zero value is one node in front of one lone primary.
type layout struct {
	nodes, shards int
	store         pgtest.Options
	// schema defaults to tripsSchema.
	schema string
	// tables and acks are values in the nodes' files, and settings further lines.
	tables, acks, settings string
	// memory is each node's, and defaults to 128MB.
	memory string
	// watched puts a proxy in front of each member, to count reads and disturb streams.
	watched bool
}

var (
	solo   = layout{}
	quorum = layout{nodes: 2, store: pgtest.Options{Replicas: 2}, acks: "quorum"}
	// bothSources has a stream from a primary and streams from replicas, which differ in many rules.
	bothSources = map[string]layout{"solo": solo, "quorum": quorum}
)

func (l layout) with(schema, tables string) layout {
	l.schema, l.tables = schema, tables
	return l
}

func (l layout) watch() layout {
	l.watched = true
	return l
}

type shard struct {
	*pgshard.Shard
	t      *testing.T
	number int
	// listed is what the configuration says of the members.
	listed []listing
	// patroni, if set, takes the place of that with addresses of Patroni.
	patroni []string
	// settings are further lines of the shard's, each with the indent of the next.
	settings string
	audit    *pgproxy.Audit
	streams  pgproxy.Streams
}

type listing struct{ name, url, fillURL string }

func (c *tier) addShard(l layout) *shard {
	c.Helper()
	l.store.Number = len(c.shards)
	s := &shard{Shard: pgtest.StartWithAutovacuum(c.T, l.store), t: c.T, number: len(c.shards), audit: pgproxy.NewAudit("trips")}
	for _, m := range s.Members {
		addr := m.Addr
		if l.watched {
			proxy, err := pgproxy.Listen(pgproxy.Options{
				Listen: c.freeAddr(), Upstream: m.Addr, TierRole: pgshard.TierRole, Audit: s.audit, Streams: &s.streams,
			})
			check(c.T, err)
			c.Cleanup(proxy.Close)
			addr = proxy.Addr()
		}
		s.listed = append(s.listed, listing{name: m.Name, url: pgshard.TierURLAt(addr)})
	}
	s.exec(cmp.Or(l.schema, tripsSchema))
	c.shards = append(c.shards, s)
	return s
}

// interceptFills passes what the members reply to fills through a function, piece by piece. It
// must be called before the nodes start.
func (c *tier) interceptFills(s *shard, intercept func(reply []byte) []byte) {
	down := func(_ context.Context, to io.Writer, from io.Reader) {
		for buffer := make([]byte, 64<<10); ; {
			size, err := from.Read(buffer)
			if _, failure := to.Write(intercept(buffer[:size])); err != nil || failure != nil {
				return
			}
		}
	}
	for i, m := range s.Members {
		between, err := relay.Listen(c.freeAddr(), func(context.Context, net.Conn, func()) (relay.Route, error) {
			return relay.Route{Upstream: m.Addr, Down: down}, nil
		})
		check(c.T, err)
		c.Cleanup(between.Close)
		s.listed[i].fillURL = pgshard.TierURLAt(between.Addr())
	}
}

// exec runs SQL on the primary.
func (s *shard) exec(sql string, args ...any) {
	s.t.Helper()
	pgtest.Exec(s.t, s.Primary(), sql, args...)
}

// asMover is exec for rows of buckets that the shard does not own.
func (s *shard) asMover(sql string) {
	s.t.Helper()
	s.exec("BEGIN; SET LOCAL freshet.mover = on; " + sql + "; COMMIT")
}

func (s *shard) setRev(id, rev int) {
	s.t.Helper()
	s.exec("UPDATE trips SET rev = $2 WHERE id = $1", id, rev)
}

// write commits SQL on the primary as part of a session.
func (s *shard) write(session *freshet.Session, sql string, keys ...string) {
	s.t.Helper()
	check(s.t, commit(s.t.Context(), pgtest.Connect(s.t, s.Primary().DSN), session, sql, keys...))
}

func commit(ctx context.Context, conn *pgx.Conn, session *freshet.Session, sql string, keys ...string) error {
	tx, err := conn.Begin(ctx)
	if err != nil {
		return err
	}
	if _, err := tx.Exec(ctx, sql); err != nil {
		_ = tx.Rollback(ctx) // the statement's error says more
		return err
	}
	return session.Commit(ctx, tx, keys...)
}

// originReads is how many keys the tier has read from a watched shard, counted on the wire.
func (s *shard) originReads() (sum int) {
	for _, count := range s.audit.Reads() {
		sum += count
	}
	return sum
}

// await waits until a query of one boolean is true on a member.
func (s *shard) await(m *pgshard.Member, sql string) {
	s.t.Helper()
	eventually(s.t, func() error {
		holds, err := pgshard.Value[bool](s.t.Context(), m, sql)
		return cmp.Or(err, complain(holds, "on %s, still false: %s", m.Name, sql))
	})
}

// set changes a setting of one running member.
func (s *shard) set(m *pgshard.Member, name, value string) {
	s.t.Helper()
	pgtest.Exec(s.t, m, fmt.Sprintf("ALTER SYSTEM SET %s = '%s'", name, value))
	pgtest.Exec(s.t, m, "SELECT pg_reload_conf()")
	s.await(m, fmt.Sprintf("SELECT current_setting('%s') = '%s'", name, value))
}

// stall keeps a replica from replaying, though it still receives and confirms.
func (s *shard) stall(m *pgshard.Member) (release func()) {
	s.t.Helper()
	pgtest.Exec(s.t, m, "SELECT pg_wal_replay_pause()")
	s.await(m, "SELECT pg_get_wal_replay_pause_state() = 'paused'")
	return func() { pgtest.Exec(s.t, m, "SELECT pg_wal_replay_resume()") }
}

// streamed waits until the tier streams from one of the members, and returns it.
func (s *shard) streamed(members []*pgshard.Member) (source *pgshard.Member) {
	s.t.Helper()
	eventually(s.t, func() error {
		for _, source = range members {
			if pgtest.Value[bool](s.t, source, `SELECT EXISTS (SELECT FROM pg_stat_replication
				WHERE application_name LIKE 'freshet:%:stream' AND state = 'streaming')`) {
				return nil
			}
		}
		return fmt.Errorf("no stream is open on shard %d", s.number)
	})
	return source
}

func (s *shard) failOver() {
	s.t.Helper()
	s.Primary().Kill()
	_, err := s.Failover(s.t.Context())
	check(s.t, err)
}

// inDatabase returns a URL for another database of the same server.
func inDatabase(t *testing.T, databaseURL, name string) string {
	address, err := url.Parse(databaseURL)
	check(t, err)
	address.Path = "/" + name
	return address.String()
}
