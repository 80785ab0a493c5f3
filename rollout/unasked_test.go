package rollout_test

import (
	"context"
	"errors"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/rollout"
)

// These queries always read the primary, and do not ask NeedsPrimary.

func TestAQueryThatDoesNotAskWaitsUntilThePrimaryShowsWhatAReplicaDid(t *testing.T) {
	var shown atomic.Bool
	fake, r := start(t, rollout.Options{Primaries: owning(primaryWith(func() string { shown.Store(true); return "" }))})
	fake.Fail("trips:1", freshet.ErrRefused)
	got, err := patiently(t, fake.Client, r, func(context.Context) (*Trip, error) {
		if shown.Load() {
			return &Trip{Status: "newer"}, nil
		}
		return &Trip{Status: "older"}, nil
	})
	if err != nil || got.Status != "newer" {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestBesideALongStatementANodeVouchesForAQueryThatDoesNotAsk(t *testing.T) {
	fake, r := start(t, rollout.Options{Primaries: owning(primaryWith(func() string { return "3/1" }))})
	query := func(context.Context) (*Trip, error) { return &Trip{Status: "older"}, nil }
	fake.Set("trips:1", `{"id":0,"status":"newer"}`)
	session, _ := fake.Client.ResumeSession(onReplicas())
	if got, err := rollout.Get(freshet.WithSession(t.Context(), session), r, "trips:1", query); !errors.Is(err, freshet.ErrRefused) {
		t.Errorf("it got %v, %v, though the nodes have another row", got, err)
	}
	fake.Set("trips:1", `{"id":0,"status":"older"}`)
	if _, err := patiently(t, fake.Client, r, query); err != nil {
		t.Error(err)
	}
}

func TestAQueryThatDoesNotAskIsNotedThoughItOverlapsASessionsFirst(t *testing.T) {
	for _, unaskedEndsFirst := range []bool{false, true} {
		fake, r := start(t, rollout.Options{Share: rollout.Ready})
		session := fake.Client.NewSession()
		ctx := freshet.WithSession(t.Context(), session)
		outer, inner := func(context.Context) (*Trip, error) { return new(Trip), nil }, server
		if unaskedEndsFirst {
			outer, inner = inner, outer
		}
		if _, err := rollout.Get(ctx, r, "trips:1", func(running context.Context) (*Trip, error) {
			if _, err := rollout.Get(ctx, r, "trips:2", inner); err != nil {
				return nil, err
			}
			return outer(running)
		}); err != nil {
			t.Fatal(err)
		}
		if got, _ := status(t, r, session.Token(), server); got != "primary" {
			t.Errorf("if it ends first (%t), the next query gets the %s's row", unaskedEndsFirst, got)
		}
	}
}

// owning gives a primary the table of trips, and a log that is all flushed.
func owning(primaries []rollout.Primary) []rollout.Primary {
	return []rollout.Primary{func(ctx context.Context, sql string, into ...any) error {
		if strings.Contains(sql, "owned_buckets") {
			reflect.ValueOf(into[1]).Elem().SetString("1")
			reflect.ValueOf(into[2]).Elem().SetString(`[{"Prefix": "trips"}]`)
		} else if strings.Contains(sql, "pg_current_wal_insert_lsn") {
			reflect.ValueOf(into[5]).Elem().SetInt(1 << 40)
		}
		return primaries[0](ctx, sql, into...)
	}}
}

// patiently runs the query of a session that has only read replicas, until that is not refused.
func patiently(t *testing.T, client *freshet.Client, r *rollout.Rollout, query func(context.Context) (*Trip, error)) (*Trip, error) {
	for deadline := time.Now().Add(time.Minute); ; {
		session, _ := client.ResumeSession(onReplicas())
		if trip, err := rollout.Get(freshet.WithSession(t.Context(), session), r, "trips:1", query); !freshet.Retryable(err) || time.Now().After(deadline) {
			return trip, err
		}
	}
}
