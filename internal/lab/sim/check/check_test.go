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
	key            *pgmodel.Key
	older, current *pgmodel.Version
}

func newFixture() *fixture {
	f := &fixture{loop: virtual.NewLoop(1)}
	f.Checker = check.New(f.loop, 2)
	f.store = pgmodel.New(f.loop, f.Checker, []pgmodel.Kind{pgmodel.Quorum}, 1, 2)
	f.key = f.store.Keys[0]
	f.write()
	f.older, f.current = f.key.Versions[0], f.key.Versions[1]
	return f
}

func (f *fixture) write() {
	f.store.Shards[0].Primary.Write([]*pgmodel.Key{f.key}, func(pgmodel.Receipt) {})
	f.loop.Run(50 * time.Millisecond)
}

func (f *fixture) read() check.Read { return check.Read{Key: f.key, Began: f.loop.Now()} }

func (f *fixture) originReads(gap time.Duration) {
	for range 5 {
		f.loop.Run(gap)
		f.OriginRead(f.store.Shards[0])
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
			f.store.Shards[0].Primary.Separate()
			f.write()
			f.Found(f.read(), f.key.Versions[2])
		}, check.Answers},
		"another key's row":             {func(f *fixture) { f.Found(f.read(), f.store.Keys[1].Versions[0]) }, check.Answers},
		"no row for a key that has one": {func(f *fixture) { f.Absent(check.Read{Key: f.store.Keys[1]}) }, check.Answers},
		"a loss without a failover":     {func(f *fixture) { f.Lost(f.read(), f.store.Shards) }, check.ReadYourWrites},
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
