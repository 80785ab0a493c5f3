package check_test

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

// fixture is a shard on which one key's first version has just been overwritten.
type fixture struct {
	*check.Checker
	loop           *virtual.Loop
	store          *pgmodel.Store
	shard          *pgmodel.Shard
	key            *pgmodel.Key
	older, current *pgmodel.Version
}

func newFixture() *fixture {
	f := &fixture{loop: virtual.NewLoop(1)}
	f.Checker = check.New(f.loop, 2)
	f.store = pgmodel.New(f.loop, f.Checker, []pgmodel.Kind{pgmodel.Quorum}, 1, 2, pgmodel.Lookups{})
	f.shard, f.key = f.store.Shards[0], f.store.Keys[0]
	f.write()
	f.older, f.current = f.key.Versions[0], f.key.Versions[1]
	return f
}

func (f *fixture) write() *pgmodel.Version {
	f.shard.Primary.Write([]*pgmodel.Key{f.key}, func(pgmodel.Receipt) {})
	f.loop.Run(50 * time.Millisecond)
	return f.key.Versions[len(f.key.Versions)-1]
}

func (f *fixture) read() check.Read { return check.Read{Key: f.key, Began: f.loop.Now()} }

// alarm tells a read of a loss, with tokens that fit the shard's history or not.
func (f *fixture) alarm(fits bool) {
	read := f.read()
	read.Evidence = evidence{fits: fits}
	f.Lost(read, f.store.Shards)
}

// writeAlone commits while the present replicas are cut off.
func (f *fixture) writeAlone() *pgmodel.Version {
	for _, m := range f.shard.Members[1:] {
		m.Separate()
	}
	return f.write()
}

// promoteTwins has two servers promoted at one position, with no loss.
func (f *fixture) promoteTwins() {
	old := f.shard.Primary
	old.Crash()
	f.shard.Promote(f.shard.Members[1], true)
	f.shard.Repoint(f.shard.Members[2])
	old.RestartAsStandby(0)
	f.loop.Run(time.Second)
}

func (f *fixture) originReads(gap time.Duration) {
	for range 5 {
		f.loop.Run(gap)
		f.OriginRead(f.shard)
	}
}

func TestCheckerTellsKeptPromisesFromBrokenOnes(t *testing.T) {
	for name, c := range map[string]struct {
		play func(*fixture)
		want check.Promise
	}{
		"an old row within the bound": {func(f *fixture) {
			f.loop.Run(1900 * time.Millisecond)
			f.Found(f.read(), f.older)
		}, ""},
		"an old row past the bound": {func(f *fixture) {
			f.loop.Run(2 * time.Second)
			f.Found(f.read(), f.older)
		}, check.BoundedStaleness},
		"an old row for a strict read": {func(f *fixture) {
			f.Found(check.Read{Key: f.key, Began: f.loop.Now(), Strict: true}, f.older)
		}, check.StrictReads},
		"an old row for a strict read that began before the write": {func(f *fixture) {
			f.Found(check.Read{Key: f.key, Strict: true}, f.older)
		}, ""},
		"a session that goes back": {func(f *fixture) {
			read := f.read()
			read.Session = new(check.Session)
			f.Found(read, f.current)
			f.Found(read, f.older)
		}, check.ReadYourWrites},
		"a row that no replica has": {func(f *fixture) {
			f.shard.Primary.Separate()
			f.write()
			f.Found(f.read(), f.key.Versions[2])
		}, check.Answers},
		"a row that only a copy has, which no commit waits for": {func(f *fixture) {
			v := f.writeAlone()
			f.shard.AddReplica()
			f.shard.Primary.WriteElsewhere()
			f.loop.Run(time.Second)
			f.Found(f.read(), v)
		}, check.Answers},
		"a row that a copy has confirmed": {func(f *fixture) {
			v := f.writeAlone()
			f.shard.Await(f.shard.AddReplica())
			f.shard.Primary.WriteElsewhere()
			f.loop.Run(time.Second)
			f.Found(f.read(), v)
		}, ""},
		"a row that no replica has, from after the primary was listed alone": {func(f *fixture) {
			f.shard.ListedAlone.Begin()
			f.shard.ListedAlone.End(f.loop.Now())
			f.Found(f.read(), f.writeAlone())
		}, check.Answers},
		"a row that no quorum has, from after a replica was out of service": {func(f *fixture) {
			f.shard.Members[1].Bar()
			f.shard.Members[1].Unbar()
			f.shard.AddReplica()
			f.Found(f.read(), f.writeAlone())
		}, check.Answers},
		"a loss on the timeline of twins": {func(f *fixture) {
			f.promoteTwins()
			f.alarm(true)
		}, ""},
		"a loss from before the twins": {func(f *fixture) {
			f.promoteTwins()
			f.alarm(false)
		}, check.ReadYourWrites},
		"another key's row":             {func(f *fixture) { f.Found(f.read(), f.store.Keys[1].Versions[0]) }, check.Answers},
		"no row for a key that has one": {func(f *fixture) { f.Absent(check.Read{Key: f.store.Keys[1]}) }, check.Answers},
		"a loss without a failover":     {func(f *fixture) { f.alarm(true) }, check.ReadYourWrites},
		"origin reads at the limit":     {func(f *fixture) { f.originReads(500 * time.Millisecond) }, ""},
		"origin reads just over it":     {func(f *fixture) { f.originReads(499 * time.Millisecond) }, check.OriginLimit},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			c.play(f)
			var got check.Promise
			if f.Violation != nil {
				got = f.Violation.Promise
			}
			if got != c.want {
				t.Errorf("got violation %v, want %q", f.Violation, c.want)
			}
		})
	}
}
