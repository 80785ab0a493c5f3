package rollout_test

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/freshettest"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/rollout"
)

func start(t *testing.T, options rollout.Options) (*freshettest.Fake, *rollout.Rollout) {
	fake := freshettest.New(t)
	if options.Primaries == nil {
		options.Primaries = primaryWith(func() string { return "" })
	}
	r, err := rollout.New(fake.Client, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.Close)
	return fake, r
}

// primaryWith stands for a store of one shard, on which some transactions may be committing.
func primaryWith(committing func() string) []rollout.Primary {
	return []rollout.Primary{func(_ context.Context, sql string, into ...any) error {
		if strings.Contains(sql, "pg_locks") {
			reflect.ValueOf(into[2]).Elem().SetString(committing())
		} else if strings.Contains(sql, "pg_current_wal_insert_lsn") {
			// This is the run that made the tokens below, of shard 0 with the badge 0x9000.
			for i, value := range []int64{0, 0x9000, 3753688898 / 2, 1, 1 << 40} {
				reflect.ValueOf(into[i]).Elem().SetInt(value)
			}
		}
		return nil
	}}
}

func setShare(t *testing.T, r *rollout.Rollout, share float64) {
	if err := r.SetShare(share); err != nil {
		t.Fatal(err)
	}
}

// server is a query whose answer names the server that it would go to.
func server(ctx context.Context) (*Trip, error) {
	if rollout.NeedsPrimary(ctx) {
		return &Trip{Status: "primary"}, nil
	}
	return &Trip{Status: "replica"}, nil
}

func TestShadowingServesTheQueryWhateverFreshetSays(t *testing.T) {
	fake, r := start(t, rollout.Options{Sample: 1})
	fake.Set("trips:1", `{"id":0,"status":"replica"}`)
	fake.Set("trips:2", `{"id":0}`)
	fake.Fail("trips:3", freshet.ErrRefused)
	fake.Fail("trip:4", freshet.ErrInvalid)
	fake.SetList("last:1")
	session := fake.Client.NewSession()
	ctx, cancel := context.WithCancel(freshet.WithSession(t.Context(), session))
	for _, key := range []string{"trips:1", "trips:2", "trips:3", "trip:4"} {
		trip, err := rollout.Get(ctx, r, key, server)
		if err != nil || trip.Status != "replica" {
			t.Fatalf("%s: got %v, %v", key, trip, err)
		}
		trip.Status = "changed by the caller"
	}
	trip, err := rollout.Get(ctx, r, "trips:5", func(context.Context) (*Trip, error) { return new(Trip), pgx.ErrNoRows })
	_, _ = rollout.List(ctx, r, "last:1", func(context.Context) ([]Trip, error) { return nil, nil })
	cancel()
	if trip != nil || err != nil || session.Token() != "" {
		t.Errorf("got %v, %v, and token %q", trip, err, session.Token())
	}
	for deadline := time.Now().Add(time.Minute); !strings.Contains(r.Stats().String(), "3 equal, 0 late, 0 ahead, 2 wrong, 1 refused"); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal(r.Stats())
		}
	}
	if examples := fmt.Sprint(r.Stats().Examples); !strings.Contains(examples, "Status") || !strings.Contains(examples, "trip:4") {
		t.Error(examples)
	}
}

func TestALargerShareKeepsTheUsersOfASmallerOne(t *testing.T) {
	_, r := start(t, rollout.Options{})
	moved := map[int]bool{}
	for step, c := range []struct {
		share       float64
		least, most int
	}{{0, 0, 0}, {rollout.Ready, 0, 0}, {0.1, 30, 70}, {0.5, 220, 280}, {1, 500, 500}} {
		setShare(t, r, c.share)
		for user := range 500 {
			trip, err := rollout.Get(rollout.WithUser(t.Context(), fmt.Sprint(user)), r, freshet.Key("trips", step), server)
			if err != nil || moved[user] && trip != nil {
				t.Fatalf("user %d at %v: got %v, %v", user, c.share, trip, err)
			} else if trip == nil {
				moved[user] = true
			}
		}
		if len(moved) < c.least || len(moved) > c.most {
			t.Errorf("a share of %v moved %d of 500", c.share, len(moved))
		}
	}
}

func TestASessionThatLeavesFreshetIsSentToThePrimary(t *testing.T) {
	fake, r := start(t, rollout.Options{})
	fake.Fail("trips:1", freshet.ErrRefused)
	ctx := freshet.WithSession(t.Context(), fake.Client.NewSession())
	for i, want := range []string{"replica", "primary", "primary"} {
		setShare(t, r, float64(i%2))
		if trip, err := rollout.Get(ctx, r, "trips:1", server); err != nil || trip.Status != want {
			t.Errorf("step %d: got %v, %v; want the %s", i, trip, err, want)
		}
	}
}

// The tokens of a read and of a write.
const seen, written = "f1.0.100001.3753688898.16b3748", "f1.0.100001.3753688899.16b3748"

func TestASessionThatHasJustSeenAChangeStaysUntilTheShareIsZero(t *testing.T) {
	const other = seen + "0"
	// The transaction of the first look ends after the third. Later ones cannot have been seen.
	looks, committing := 0, []string{"3/1", "3/1 4/1", "3/1 4/1", "4/1 5/1"}
	fake, r := start(t, rollout.Options{Primaries: primaryWith(func() string { looks++; return committing[looks-1] })})
	for _, c := range []struct {
		token string
		share float64
		stays bool
		looks int
	}{{seen, rollout.Ready, true, 0}, {written, rollout.Ready, false, 0}, {written, 0, false, 0}, {other, 0, false, 4}, {other, 0, false, 4}, {seen, rollout.Ready, false, 4}} {
		setShare(t, r, c.share)
		session, _ := fake.Client.ResumeSession(c.token)
		trip, err := rollout.Get(freshet.WithSession(t.Context(), session), r, "trips:1", server)
		if err != nil || (trip == nil) != c.stays || looks != c.looks {
			t.Errorf("%+v: got %v, %v after %d looks", c, trip, err, looks)
		}
	}
}

func TestWithoutPrimariesThereIsOnlyShadowing(t *testing.T) {
	fake, r := start(t, rollout.Options{Primaries: []rollout.Primary{}})
	if _, err := rollout.New(fake.Client, rollout.Options{Share: 1}); err == nil || r.SetShare(rollout.Ready) == nil {
		t.Error("a share was accepted")
	}
	session, _ := fake.Client.ResumeSession(seen)
	if trip, err := rollout.Get(freshet.WithSession(t.Context(), session), r, "trips:1", server); err != nil || trip == nil {
		t.Errorf("got %v, %v", trip, err)
	}
}

func TestNoFallbackHidesALostWriteOrPassesTheLimit(t *testing.T) {
	fake, r := start(t, rollout.Options{Share: 1, Fallbacks: 1})
	fake.Fail("trips:1", freshet.ErrWriteLost)
	fake.Fail("trips:2", freshet.ErrRefused)
	ctx := freshet.WithSession(t.Context(), fake.Client.NewSession())
	if _, err := rollout.Get(ctx, r, "trips:1", server); !errors.Is(err, freshet.ErrWriteLost) {
		t.Errorf("got %v", err)
	}
	_, err := rollout.Get(ctx, r, "trips:2", func(ctx context.Context) (*Trip, error) { return rollout.Get(ctx, r, "trips:2", server) })
	if stats := r.Stats(); !errors.Is(err, freshet.ErrRefused) || stats.FellBack != 1 || stats.Failed != 2 {
		t.Errorf("a second fallback beside the first gave %v; %v", err, stats)
	}
}

func TestASessionFallsBackOnlyOnceThePrimaryShowsWhatItSaw(t *testing.T) {
	stalled := "3/1"
	fake, r := start(t, rollout.Options{Share: 1, Primaries: primaryWith(func() string { return stalled })})
	fake.Fail("trips:2", freshet.ErrRefused)
	session, _ := fake.Client.ResumeSession(seen)
	ctx := freshet.WithSession(t.Context(), session)
	if _, err := rollout.Get(ctx, r, "trips:1", server); err != nil {
		t.Fatal(err)
	}
	if trip, err := rollout.Get(ctx, r, "trips:2", server); !freshet.Retryable(err) {
		t.Errorf("beside a stalled commit: got %v, %v", trip, err)
	}
	stalled = ""
	if _, err := rollout.Get(ctx, r, "trips:2", server); err != nil || r.Stats().FellBack != 1 {
		t.Errorf("got %v; %v", err, r.Stats())
	}
}

func TestACallbackThatHangsAndPanicsHidesNoMistake(t *testing.T) {
	release := make(chan struct{})
	fake, r := start(t, rollout.Options{Sample: 1, OnWrong: func(rollout.Mismatch) { <-release; panic("oops") }})
	fake.Fail("trip:1", freshet.ErrInvalid)
	_, _ = rollout.Get(t.Context(), r, "trip:1", server)
	for began := time.Now(); r.Stats().Wrong == 0; time.Sleep(time.Millisecond) {
		if time.Since(began) > 30*time.Second {
			t.Error("the mistake is not counted")
			break
		}
	}
	close(release)
	r.Close()
	if last := r.Stats().LastError; !strings.Contains(last, "oops") {
		t.Errorf("the last error is %q", last)
	}
}

func TestARolloutReadsItsOwnStoreWhicheverClientMadeTheSession(t *testing.T) {
	north := freshettest.New(t)
	south, r := start(t, rollout.Options{Share: 1})
	north.Set("trips:1", `{"id":1,"status":"north"}`)
	south.Set("trips:1", `{"id":1,"status":"south"}`)
	trip, err := rollout.Get(freshet.WithSession(t.Context(), north.Client.NewSession()), r, "trips:1", server)
	if err != nil || trip.Status != "south" {
		t.Errorf("got %v, %v", trip, err)
	}
}

// status resumes a session in a process, and returns what it reads there and its next token.
func status(t *testing.T, r *rollout.Rollout, token string, query func(context.Context) (*Trip, error)) (_, next string) {
	t.Helper()
	session, _ := new(freshet.Client).ResumeSession(token)
	trip, err := rollout.Get(freshet.WithSession(t.Context(), session), r, "trips:1", query)
	if err != nil {
		t.Fatal(err)
	} else if trip == nil {
		return "Freshet", session.Token()
	}
	return trip.Status, session.Token()
}

func TestAnotherStoresPartsAskNothingOfARollout(t *testing.T) {
	_, r := start(t, rollout.Options{Share: rollout.Ready})
	var noted token.Session
	noted.Note(0, token.FromPrimary, time.Unix(1, 0))
	noted.NoteCaughtUp(0, 10*time.Second, time.Unix(1, 0))
	for part, want := range map[string]string{
		"f1.0.100001.3753688898.9000000001000000": "Freshet", "f1.0.100001.3753688899.9000000001000000": "primary",
		"f1.0.100001.3753688898.9001000001000000": "replica", "f1.0.100001.3753688899.9001000001000000": "replica",
	} {
		token := part + "," + noted.Text()
		// Until the primary has answered, any part may be this store's.
		got, _ := status(t, r, token, server)
		for began := time.Now(); got != want && time.Since(began) < 10*time.Second; time.Sleep(time.Millisecond) {
			got, _ = status(t, r, token, server)
		}
		if got != want {
			t.Errorf("%s was answered by %s, want %s", token, got, want)
		}
	}
}

func TestAWriteOfAnEarlierRunIsNotPassedOverWhileNoNodeCanJudgeIt(t *testing.T) {
	fake, r := start(t, rollout.Options{Share: 1})
	fake.Client.Close()
	session, _ := fake.Client.ResumeSession("f1.0.100001.3753688897.16b3748")
	for _, c := range []struct {
		share float64
		want  error
	}{{1, freshet.ErrRefused}, {rollout.Ready, freshet.ErrRefused}, {0, freshet.ErrWriteLost}, {0, nil}} {
		setShare(t, r, c.share)
		if _, err := rollout.Get(freshet.WithSession(t.Context(), session), r, "trips:1", server); !errors.Is(err, c.want) {
			t.Errorf("at %v: got %v, want %v", c.share, err, c.want)
		}
	}
}

func TestASessionStaysOnThePrimaryOnlyWhileThatShowsMoreThanTheReplica(t *testing.T) {
	_, r := start(t, rollout.Options{MaxLag: time.Minute})
	var session token.Session
	session.Note(0, token.FromPrimary, time.Now().Add(-time.Second))
	held := session.Text()
	if got, next := status(t, r, held, server); got != "primary" || next == held {
		t.Errorf("while they differ, it got the %s's row and the token %q", got, next)
	}
	same := func(ctx context.Context) (*Trip, error) { rollout.NeedsPrimary(ctx); return new(Trip), nil }
	if _, next := status(t, r, held, same); next != held {
		t.Errorf("while they agree, its note was renewed: %q", next)
	}
}

func TestNoClockSendsASessionToAReplicaEarly(t *testing.T) {
	const lag = 2 * time.Second
	_, r := start(t, rollout.Options{MaxLag: lag})
	// The process that it has just read Freshet in is a day behind.
	var session token.Session
	session.Note(0, token.FromCache, time.Now().Add(-24*time.Hour))
	began, held := time.Now(), session.Text()
	got, next := status(t, r, held, server)
	for ; got != "replica" && time.Since(began) < time.Minute; time.Sleep(10 * time.Millisecond) {
		got, next = status(t, r, held, server)
	}
	_, other := start(t, rollout.Options{MaxLag: lag})
	if elsewhere, _ := status(t, other, next, server); time.Since(began) < lag || elsewhere != "replica" {
		t.Errorf("it read the %s after %v, and then in another process the %s", got, time.Since(began), elsewhere)
	}
}

func TestAReadBesideTheRolloutAlsoKeepsItsSessionOffTheReplicas(t *testing.T) {
	fake, r := start(t, rollout.Options{})
	session := fake.Client.NewSession()
	if _, err := session.Get(t.Context(), "trips:2"); err != nil {
		t.Fatal(err)
	}
	if got, _ := status(t, r, session.Token(), server); got != "primary" {
		t.Errorf("it then got the %s's row", got)
	}
}

func TestAKeyThatNodesDoNotServeIsNoSignOfALoss(t *testing.T) {
	const ofEarlierRun = "f1.0.100001.3753688897.16b3748"
	fake, r := start(t, rollout.Options{})
	fake.Fail("trips:1", freshet.ErrInvalid)
	if _, next := status(t, r, ofEarlierRun, server); !strings.Contains(next, ofEarlierRun) {
		t.Errorf("the write has left the token unjudged: %q", next)
	}
}

func TestReplicasThatHaveCaughtUpForOneLagHaveNotForALongerOne(t *testing.T) {
	_, short := start(t, rollout.Options{MaxLag: 2 * time.Second})
	_, long := start(t, rollout.Options{MaxLag: time.Hour})
	_, held := status(t, short, "", server)
	got, next := status(t, short, held, server)
	for began := time.Now(); got != "replica" && time.Since(began) < time.Minute; time.Sleep(10 * time.Millisecond) {
		got, next = status(t, short, held, server)
	}
	if other, _ := status(t, long, next, server); got != "replica" || other != "primary" {
		t.Errorf("the short lag leads to the %s, and the long one to the %s", got, other)
	}
}

func TestALossThatNoNodeJudgedIsReportedOnceThoughAPollBringsItBack(t *testing.T) {
	const ofEarlierRun = "f1.0.100001.3753688897.16b3748"
	fake, r := start(t, rollout.Options{})
	fake.Client.Close()
	session, _ := fake.Client.ResumeSession(ofEarlierRun)
	ctx := freshet.WithSession(t.Context(), session)
	for _, want := range []error{freshet.ErrWriteLost, nil} {
		if _, err := rollout.Get(ctx, r, "trips:1", server); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
		token.InsidesFrom(ctx).Session.Return(token.Sent{}, ofEarlierRun)
	}
}

func TestAQueryDoesNotHideALossThatOnlyTheNodesKnowOf(t *testing.T) {
	fake, r := start(t, rollout.Options{})
	fake.Fail("trips:1", freshet.ErrWriteLost)
	session, _ := fake.Client.ResumeSession(written)
	if _, err := rollout.Get(freshet.WithSession(t.Context(), session), r, "trips:1", server); !errors.Is(err, freshet.ErrWriteLost) {
		t.Errorf("got %v", err)
	}
}

func TestOneReportCoversAWriteAndTheQueriesOfItsRun(t *testing.T) {
	fake, r := start(t, rollout.Options{})
	fake.Client.Close()
	session, _ := fake.Client.ResumeSession("f1.0.100001.3753688897.16b3748,f1.0.12345600000000100001.3753688896.16b3750")
	_, err := rollout.Get(freshet.WithSession(t.Context(), session), r, "trips:1", server)
	if !errors.Is(err, freshet.ErrWriteLost) || strings.Contains(session.Token(), "f1.0.") {
		t.Errorf("got %v, and the token %q", err, session.Token())
	}
}
