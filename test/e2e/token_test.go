package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/token"
)

// fcall reads a key with a token over RESP, retrying refusals.
func (c *tier) fcall(n *node, key, token string) (reply []string, err error) {
	c.Helper()
	return c.function(n, "get", "1", key, token)
}

func TestOddTokensPoisonNothing(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		c := deploy(t, l)
		c.startLoad(c.toPrimary)
		c.warm("trips:100")
		for _, n := range c.nodes {
			for _, token := range []string{
				"", ",,,", "f1.0.0.0.0", "f1.0.1.1.1",
				"f1.0.1.1.FFFFFFFFFFFFFFFF", "f1.0.1.1.7fffffff00000000", // positions that no log will reach
				"f1.0.1.4000000000.10", "f1.0.4000000000.1.10", "f1.4000.9.1.10", // no such timeline, epoch or shard
				"f1.0.1.1.FFFFFFFF00.bm9wZTox",                                   // the key nope:1
				"f1.0.100001.3000000000.FFFFFFFF00", "f1.0.100009.3000000000.10", // no such run
				strings.Repeat("f1.0.1.1.FFFFFFFF00,", 1500),
			} {
				// The answer is right, and so is the one to the token that came with it.
				next := token
				for range 2 {
					reply, err := c.fcall(n, "trips:100", next)
					if err != nil || reply[0] != tripRow(100, 0) || len(reply[1]) > 512 {
						t.Fatalf("token %.60q: got %.200q (%v)", token, reply, err)
					}
					next = reply[1]
				}
			}
			// Nothing shows that a write of an unknown run has survived. The session goes on with the empty token, as above.
			if reply, err := c.fcall(n, "trips:100", "f1.0.100001.3000000001.10"); !isReply(err, "LOST") || !strings.Contains(err.Error(), "token= ") {
				t.Errorf("a write of an unknown run: got %q (%v)", reply, err)
			}
			for _, token := range []string{
				"nonsense", "f2.0.1.1.10", "f1.0.1.1", "f1.-1.1.1.10", "f1.0.1.1.10.!", "\x00\r\n",
				"f1.0.1.1.1FFFFFFFFFFFFFFFF", strings.Repeat("f1.0.1.1.10,", 3000),
			} {
				if reply, err := c.fcall(n, "trips:100", token); !isReply(err, "ERR") || !strings.Contains(err.Error(), "token") {
					t.Errorf("token %.60q: got %q (%v)", token, reply, err)
				}
			}
		}
		c.kept("trips:100")
		c.shards[0].setRev(100, 1)
		c.follows("trips:100", tripRow(100, 1))
	})
}

func TestTokensFromSQLJoinAcrossShardsAndThenEmpty(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{nodes: 2, shards: 2, watched: true, settings: "routing: {by: modulo}"})
	c.warm("trips:0", "trips:1")
	var (
		tokens   []string
		releases []func()
	)
	for id, keys := range []string{"'trips:0'", ""} {
		s := c.shards[id]
		releases = append(releases, s.streams.Delay(time.Hour))
		db := pgtest.Connect(t, s.Primary().DSN)
		results, err := db.PgConn().Exec(t.Context(), fmt.Sprintf(
			"BEGIN; UPDATE trips SET rev = 1 WHERE id = %d; COMMIT; SELECT freshet.token(%s)", id, keys)).ReadAll()
		check(t, err)
		tokens = append(tokens, string(results[3].Rows[0][0]))
	}
	token := strings.Join(tokens, ",")
	eventually(t, func() error {
		for id, n := range c.nodes {
			reply, err := c.fcall(n, tripKey(id), token)
			if err != nil || reply[0] != tripRow(id, 1) {
				t.Fatalf("token %q: got %q (%v)", token, reply, err)
			}
			token = reply[1]
		}
		for _, release := range releases {
			release()
		}
		releases = nil
		return complain(token == "", "the token is still %q", token)
	})
}

func TestATokenThatIsAskedForBeforeItsWriteCoversIt(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		c := deploy(t, l.watch())
		s := c.shards[0]
		c.warm("trips:0", "trips:1", "trips:2")
		db := pgtest.Connect(t, s.Primary().DSN)
		const call, write = "SELECT freshet.token($1)", "UPDATE trips SET rev = 1 WHERE id = $1"
		for id, commit := range map[int]func(id int, token *string) error{
			1: func(id int, token *string) error {
				return pgx.BeginFunc(t.Context(), db, func(tx pgx.Tx) error {
					check(t, tx.QueryRow(t.Context(), call, pgx.QueryExecModeSimpleProtocol, tripKey(id)).Scan(token))
					_, err := tx.Exec(t.Context(), write, id)
					return err
				})
			},
			2: func(id int, token *string) error {
				var pipeline pgx.Batch
				pipeline.Queue(call, tripKey(id)).QueryRow(func(row pgx.Row) error { return row.Scan(token) })
				pipeline.Queue(write, id)
				return db.SendBatch(t.Context(), &pipeline).Close()
			},
		} {
			release := s.streams.Delay(time.Hour)
			var token string
			check(t, commit(id, &token))
			// A read of another key must not use the token up.
			session := c.resume(token)
			c.reads(session.Get, "trips:0", tripRow(0, 0))
			c.reads(session.Get, tripKey(id), tripRow(id, 1))
			release()
			eventually(t, func() error {
				c.reads(session.Get, tripKey(id), tripRow(id, 1))
				return complain(session.Token() == "", "the token is still %q", session.Token())
			})
		}
	})
}

func TestAnOpenTokenHoldsUpOnlyItsFirstReadAndItsOwnKeys(t *testing.T) {
	t.Parallel()
	c := deploy(t, quorum.watch())
	s := c.shards[0]
	c.warm("trips:0", "trips:1")
	defer s.streams.Delay(time.Hour)()
	session := c.resume(c.tokenOf(s.Primary(), 1, 1))
	c.reads(session.Get, "trips:1", tripRow(1, 1))
	parts, err := token.Parse(nil, []byte(session.Token()))
	check(t, err)
	for _, part := range parts {
		if len(part.Key) == 0 || part.Unread() {
			t.Errorf("the token %s still speaks for other keys", session.Token())
		}
	}
}

func TestAnOpenPartLeavesATokenThoughItsShardIsNeverRead(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, settings: "routing: {by: modulo}"})
	session := c.resume(c.tokenOf(c.shards[1].Primary(), 1, 1))
	eventually(t, func() error {
		c.reads(session.Get, "trips:0", tripRow(0, 0))
		return complain(session.Token() == "", "the token is still %q", session.Token())
	})
	c.reads(session.Get, "trips:1", tripRow(1, 1))
}
