package e2e

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

func TestALossIsReportedOnceAndSaysWhatItCovers(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	s := c.shards[0]
	restore := s.snapshot(s.Primary())
	c.start(1)
	s.exec(padding)
	byKey := c.resume(c.tokenOf(s.Primary(), 1, 1))
	whole := c.resume(pgtest.Value[string](t, s.Primary(), "SELECT freshet.token()"))
	c.follows("trips:1", tripRow(1, 1))
	restore()
	c.follows("trips:1", tripRow(1, 0))
	isTold := func(session *freshet.Session, key, of string) {
		t.Helper()
		if row, err := c.answer(session.Get, key); !errors.Is(err, freshet.ErrWriteLost) || !strings.Contains(err.Error(), of) {
			t.Fatalf("%s is %s (%v), want to hear of a loss of %s", key, row, err, of)
		}
	}

	isTold(whole, "trips:2", "any row of shard 0")
	c.reads(whole.Get, "trips:1", tripRow(1, 0))

	// The other key's answer still has the lost part, and must not bring it back.
	c.reads(byKey.Get, "trips:2", tripRow(2, 0))
	saved := byKey.Token()
	if results := byKey.GetMany(t.Context(), []string{"trips:1", "trips:2"}); !errors.Is(results[0].Err, freshet.ErrWriteLost) {
		t.Fatalf("got %v", results)
	}
	c.reads(byKey.Get, "trips:1", tripRow(1, 0))
	isTold(c.resume(saved), "trips:1", "of trips:1;")
}

// The replicas go on answering, and for as long as the session reads, its token could shed the write.
func TestAWriteThatItsPrimaryDidNotOutliveIsReported(t *testing.T) {
	t.Parallel()
	c := prepare(t, quorum)
	s := c.shards[0]
	restore := s.snapshot(s.Members...)
	c.start(quorum.nodes)
	s.exec(padding)
	c.warm("trips:1", "trips:2")
	began := time.Now()
	writer, reader := c.resume(c.tokenOf(s.Primary(), 1, 1)), c.client.NewSession()
	c.reads(reader.GetStrict, "trips:1", tripRow(1, 1))
	if s.Primary().Kill(); time.Since(began) >= bound {
		t.Skip("this machine is too slow to kill the primary within the bound")
	}
	for time.Since(began) < 2*bound {
		c.reads(writer.Get, "trips:2", tripRow(2, 0))
		c.reads(reader.Get, "trips:2", tripRow(2, 0))
		time.Sleep(50 * time.Millisecond)
	}
	restore()
	c.follows("trips:1", tripRow(1, 0))
	c.isToldOnce(writer.Token(), "trips:1", tripRow(1, 0))
	c.isToldOnce(reader.Token(), "trips:1", tripRow(1, 0))
}

func TestACleanUpgradeLosesNoWrite(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "U302", knownbug.Provoke(t, func(t *testing.T) error {
		c := deploy(t, solo)
		s := c.shards[0]
		tokens := []string{c.tokenOf(s.Primary(), 0, 1)}
		// The upgrade will also go back to timeline 1, from the second.
		check(t, s.Primary().Stop(t.Context()))
		check(t, os.WriteFile(filepath.Join(s.Primary().DataDir, "standby.signal"), nil, 0o644))
		check(t, s.Primary().Start(t.Context()))
		s.exec("SELECT pg_promote()")
		tokens = append(tokens, c.tokenOf(s.Primary(), 1, 1))
		reader := c.resume(c.tokenOf(s.Primary(), 2, 1))
		c.reads(reader.GetStrict, "trips:2", tripRow(2, 1))
		tokens = append(tokens, reader.Token())

		check(t, s.Primary().Upgrade(t.Context()))
		s.setRev(9, 1)
		allKept := func(tokens []string) {
			c.follows("trips:9", tripRow(9, 1))
			for id, token := range tokens {
				c.reads(c.resume(token).Get, tripKey(id), tripRow(id, 1))
			}
		}
		allKept(tokens)
		c.replaceNodes()
		allKept(tokens[:2])
		// To a node that remembers nothing, the read may be from past a copy that was restored and upgraded.
		row, err := c.answer(c.resume(tokens[2]).Get, "trips:2")
		if !errors.Is(err, freshet.ErrWriteLost) {
			check(t, cmp.Or(err, complain(string(row) == tripRow(2, 1), "got %s", row)))
		}
		return err
	}))
}

// A session of another cluster has an epoch that makes every read wait, for a shard that it may never read.
func TestAPartOfAnotherClusterLeavesTheSession(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{nodes: 1, shards: 2, settings: "routing: {by: modulo}"})
	session := c.resume("f1.1.90000001.3000000000.ffffffff00")
	eventually(t, func() error {
		c.reads(session.Get, "trips:0", tripRow(0, 0))
		return complain(session.Token() == "", "the token is still %q", session.Token())
	})
}
