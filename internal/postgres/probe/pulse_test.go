package probe

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
)

// startReloaded starts a shard with no superuser's set-up, and a prober that has found evidence since a reload. No checkpoint follows.
func startReloaded(t *testing.T) (*shardtest.Shard, testProber) {
	t.Helper()
	shard, p := startBelieved(t)
	shard.Exec(dropSuperuser)
	listAbsent(t, shard, p)
	showCheckpoints(t, shard, p)
	holdCommit(t, shard, 1)
	p.until("the doubt ends", believed)
	stopCheckpointer(t, shard)
	return shard, p
}

func TestANewProberTakesTheEvidenceThatCommitsWaitFromAnother(t *testing.T) {
	t.Parallel()
	shard, old := startReloaded(t)
	for range 3 { // a rolling restart
		next := open(t, shard, shard.Primary())
		next.until("the new prober believes the list", func(s origin.Sample) bool {
			old.take(none)
			return believed(s)
		})
		old.Close()
		old = next
	}
}

func TestNoEvidenceIsPassedOnAcrossAReload(t *testing.T) {
	t.Parallel()
	shard, old := startReloaded(t)
	beatsBeyond := func(beats int32) {
		shardtest.Await(t, "it beats", func() bool { return believed(old.take(none)) && old.session.pulse.beats > beats })
	}
	beatsBeyond(vouchingBeats)
	setSyncList(shard, "other")
	awaitList(t, shard, "other")
	next, stranger := open(t, shard, shard.Primary()), pgtest.Connect(t, shard.Primary().DSN)
	for beat := range int32(6) {
		_, err := stranger.Exec(t.Context(), "SELECT pg_advisory_lock_shared($1, $2)", pulseKey, beat)
		shardtest.Must(t, err)
		next.take(none)
		listened := next.session.pulse.at
		next.until("it has listened again", func(s origin.Sample) bool {
			if believed(s) {
				t.Fatal("the new prober believes a list that the checkpointer has not read")
			}
			return next.session.pulse.at != listened
		})
		if beat > 0 {
			old.take(none) // Its first such probe still beats.
		}
	}
	if len(next.session.pulse.heard) != 1 {
		t.Errorf("it has heard %v, and not just the other prober", next.session.pulse.heard)
	}
}

// A probe that finds a reload with its glance goes on to read everything. If the glance was slow, another beat is due by then.
func TestAProberBeatsNoMoreOnceAGlanceHasShownItAReload(t *testing.T) {
	t.Parallel()
	shard, old := startReloaded(t)
	old.until("it has a basis for a glance", func(origin.Sample) bool { return old.session.basis != nil })
	setSyncList(shard, "other")
	awaitList(t, shard, "other")
	pulse := &old.session.pulse
	before := pulse.beats

	pulse.at = time.Time{}
	enough, err := old.session.glance(t.Context(), origin.Question{}, false)
	if err != nil || enough {
		t.Fatalf("the glance after a reload gives %v, %v", enough, err)
	}
	pulse.at = time.Time{}
	_, _, err = old.session.readAll(t.Context(), origin.Question{})
	shardtest.Must(t, err)
	if beats := pulse.beats - before; beats != 1 {
		t.Errorf("it has beaten %d times since the reload; with a beat that was under way, %d vouch for the new settings", beats, vouchingBeats-1)
	}
}
