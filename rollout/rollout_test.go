package rollout_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/freshettest"
	"github.com/freshet/freshet/rollout"
)

func start(t *testing.T, options rollout.Options) (*freshettest.Fake, *rollout.Rollout) {
	fake := freshettest.New(t)
	r := rollout.New(fake.Client, options)
	t.Cleanup(r.Close)
	return fake, r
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
		r.SetShare(c.share)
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
		r.SetShare(float64(i % 2))
		if trip, err := rollout.Get(ctx, r, "trips:1", server); err != nil || trip.Status != want {
			t.Errorf("step %d: got %v, %v; want the %s", i, trip, err, want)
		}
	}
}

// The tokens of a read and of a write.
const seen, written = "f1.0.100001.3753688898.16b3748", "f1.0.100001.3753688899.16b3748"

func TestASessionThatHasJustSeenAChangeStaysUntilTheShareIsZero(t *testing.T) {
	const other = seen + "0"
	fake, r := start(t, rollout.Options{})
	for _, c := range []struct {
		token string
		share float64
		stays bool
		waits time.Duration
	}{{seen, rollout.Ready, true, 0}, {written, rollout.Ready, false, 0}, {other, 0, false, 2 * time.Second}, {seen, rollout.Ready, false, 0}} {
		began := time.Now()
		r.SetShare(c.share)
		session, _ := fake.Client.ResumeSession(c.token)
		trip, err := rollout.Get(freshet.WithSession(t.Context(), session), r, "trips:1", server)
		if err != nil || (trip == nil) != c.stays || time.Since(began) < c.waits {
			t.Errorf("%+v: got %v, %v", c, trip, err)
		}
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

func TestASessionFallsBackOnlyOnceWhatItSawIsOld(t *testing.T) {
	for _, held := range []string{seen, written} {
		fake, r := start(t, rollout.Options{Share: 1})
		fake.Fail("trips:2", freshet.ErrRefused)
		session, _ := fake.Client.ResumeSession(held)
		ctx := freshet.WithSession(t.Context(), session)
		if _, err := rollout.Get(ctx, r, "trips:1", server); err != nil {
			t.Fatal(err)
		}
		began := time.Now()
		for ; r.Stats().FellBack == 0 && time.Since(began) < time.Minute; time.Sleep(10 * time.Millisecond) {
			_, _ = rollout.Get(ctx, r, "trips:2", server)
		}
		if took := time.Since(began); took < 2*time.Second || r.Stats().FellBack == 0 {
			t.Errorf("%s, after %v: %v", held, took, r.Stats())
		}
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
