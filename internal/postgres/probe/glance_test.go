package probe

import (
	"reflect"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
)

// regular probes as a keeper does after a quiet interval, with no fingerprint due.
func (p testProber) regular() origin.Sample {
	p.t.Helper()
	if s := p.session; s != nil {
		s.standbys.at = s.standbys.at.Add(-standbysInterval)
		if s.watch.rests() {
			s.watch.dueAt = time.Now().Add(time.Hour)
		}
	}
	sample, err := p.Ask(p.t.Context(), origin.Question{Unhurried: true})
	shardtest.Must(p.t, err)
	return sample
}

// lull probes until a glance has found the log standing still.
func (p testProber) lull() (sample origin.Sample) {
	p.t.Helper()
	shardtest.Await(p.t, "probes that only glance", func() bool {
		sample = p.regular()
		return p.session.mayGlance(p.session.standbys.due()) && p.session.basis.still && p.session.standbys.steady
	})
	return sample
}

func TestAGlanceGivesWhatAFullReadingDoes(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1})
	for _, m := range shard.Members {
		p, writer := open(t, shard, m), pgtest.Connect(t, shard.Primary().DSN).PgConn()
		p.lull()
		shardtest.Must(t, writer.Exec(t.Context(), "BEGIN; SELECT txid_current()").Close())
		if p.regular().OldestWriter == 0 && m == shard.Primary() {
			t.Error("it missed a writer that has logged nothing")
		}
		shard.Exec("INSERT INTO trips SELECT count(*) FROM trips")
		shard.Settle()
		var glanced, full origin.Sample
		shardtest.Await(t, "two readings of the same log", func() bool {
			glanced = p.lull()
			p.session.basis = nil
			full = p.regular()
			return full.After == glanced.After && full.Replayed == glanced.Replayed
		})
		full.Clock, full.Restart, full.Straddled = glanced.Clock, glanced.Restart, glanced.Straddled // these go by the time
		if !reflect.DeepEqual(glanced, full) {
			t.Errorf("%s: a glance gave\n%+v, and a full reading\n%+v", m.Name, glanced, full)
		}
		shardtest.Must(t, writer.Exec(t.Context(), "COMMIT").Close())
	}
}

func TestTheFirstProbeAfterALullSeesEachChange(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1})
	primary, replica := open(t, shard, shard.Members[0]), open(t, shard, shard.Members[1])
	run := func(sql string) func() { return func() { shard.Exec(sql); shard.Settle() } }
	moved := func(was, is origin.Sample) bool { return is.Replayed > was.Replayed && is.Clock > was.Clock }
	altered := func(was, is origin.Sample) bool { return is.Catalog != was.Catalog }
	weak := func(was, is origin.Sample) bool {
		return is.Commits == origin.CommitsWeak && was.Commits == origin.CommitsWait
	}
	for _, step := range []struct {
		name   string
		prober testProber
		change func()
		shows  func(was, is origin.Sample) bool
	}{
		{"a commit", primary, run("INSERT INTO trips VALUES (1)"), moved},
		{"a replayed commit", replica, run("INSERT INTO trips VALUES (2)"), moved},
		{"DDL", primary, run("ALTER TABLE trips ADD one int"), altered},
		{"replayed DDL", replica, run("ALTER TABLE trips ADD two int"), altered},
		{"a reload", replica, func() {
			shardtest.Must(t, shard.Members[1].Exec(t.Context(), "ALTER SYSTEM SET synchronous_commit = local"))
			shardtest.Must(t, shard.Members[1].Exec(t.Context(), "SELECT pg_reload_conf()"))
			shardtest.AwaitSQL(t, shard.Members[1], "SELECT reset_val = 'local' FROM pg_settings WHERE name = 'synchronous_commit'")
		}, weak},
		{"the database's setting", primary, run("ALTER DATABASE postgres SET synchronous_commit = local"), weak},
		{"a promotion", replica, func() {
			primary.lull()
			shardtest.Must(t, shard.Members[1].Exec(t.Context(), "SELECT pg_promote()"))
		}, func(_, is origin.Sample) bool { return is.Primary && is.History.Timeline == 2 }},
	} {
		was := step.prober.lull()
		step.change()
		if !step.shows(was, step.prober.regular()) {
			t.Errorf("it missed %s", step.name)
		}
	}
	shardtest.AwaitSQL(t, shard.Members[0], "SELECT count(*) = 0 FROM pg_stat_replication WHERE application_name NOT LIKE 'freshet:%'")
	if left := primary.regular().Standbys; len(left) > 0 {
		t.Errorf("it missed the end of %+v", left)
	}
}

// A glance is one transaction, so DDL can commit after its start and before its positions.
func TestTheSignShowsDDLThatCommitsDuringItsTransaction(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	p := open(t, shard, shard.Primary())
	p.lull()
	_, err := p.session.exchange(t.Context(), []string{"BEGIN; EXECUTE freshet_primary; EXECUTE freshet_snapshot; EXECUTE freshet_altering"})
	shardtest.Must(t, err)
	shard.Exec("ALTER TABLE trips ADD extra int")
	r, err := p.session.exchange(t.Context(), []string{p.session.watch.signAlone(p.session)})
	shardtest.Must(t, err)
	if r.sign() == p.session.watch.sign {
		t.Error("the sign is as it was")
	}
}
