package freshettest_test

import (
	"context"
	"errors"
	"iter"
	"strings"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/freshettest"
)

func TestAWatchFollowsTheFake(t *testing.T) {
	fake := freshettest.New(t)
	next, stop := iter.Pull2(fake.Client.NewSession().Watch(t.Context(), "trips:1"))
	defer stop()
	expect := func(row string, kind error) freshet.Row {
		t.Helper()
		got, err, ok := next()
		if !ok || string(got) != row || !errors.Is(err, kind) {
			t.Fatalf("got %s, %v, %t; want %s, %v", got, err, ok, row, kind)
		}
		return got
	}
	const riding, done = `{"status":"riding"}`, `{"status":"done"}`

	expect("", nil)
	fake.Set("trips:2", done)
	fake.Set("trips:1", riding)
	trip, err := freshet.Decode[struct{ Status string }](expect(riding, nil), nil)
	if err != nil || trip.Status != "riding" {
		t.Errorf("decoded %v, %v", trip, err)
	}
	fake.Fail("trips:1", freshet.ErrRefused)
	expect("", freshet.ErrNotCurrent)
	fake.Set("trips:1", riding)
	expect(riding, nil)
	fake.Fail("trips:1", freshet.ErrWriteLost)
	expect("", freshet.ErrWriteLost)
	fake.Set("trips:1", done)
	got, err, _ := next()
	if errors.Is(err, freshet.ErrNotCurrent) { // The test has taken over a second.
		got, err, _ = next()
	}
	if string(got) != done {
		t.Fatalf("got %s, %v after a loss", got, err)
	}
	fake.Fail("trips:1", freshet.ErrInvalid)
	expect("", freshet.ErrInvalid)
	if _, _, ok := next(); ok {
		t.Error("the watch went on after ErrInvalid")
	}
}

func TestAWatchNeverEndsInSilence(t *testing.T) {
	last := func(ctx context.Context, client *freshet.Client, key string, end func()) (last error) {
		for _, last = range client.NewSession().Watch(ctx, key) {
			end()
		}
		return last
	}
	fake, closing := freshettest.New(t), freshettest.New(t)
	ctx, cancel := context.WithCancel(t.Context())
	for want, got := range map[error]error{
		context.Canceled:   last(ctx, fake.Client, "trips:1", cancel),
		freshet.ErrInvalid: last(t.Context(), fake.Client, "trips:"+strings.Repeat("1", 70_000), func() {}),
		freshet.ErrClosed:  last(t.Context(), closing.Client, "trips:1", closing.Client.Close),
	} {
		if !errors.Is(got, want) {
			t.Errorf("the watch ended with %v, want %v", got, want)
		}
	}
}
