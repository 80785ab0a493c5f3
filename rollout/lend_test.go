package rollout_test

import (
	"context"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/freshettest"
	"github.com/freshet/freshet/rollout"
)

// Either call would otherwise read with none of the session's promises.
func TestEachCallIsRefusedWithTheOtherOnesOptions(t *testing.T) {
	pools, client := rollout.Pgx(noPool{}), freshettest.New(t).Client
	lent := func(r *rollout.Rollout, pools *rollout.Pools[pgx.Tx]) error {
		_, err := rollout.ListOn(t.Context(), r, pools, "last:1", func(context.Context, pgx.Tx) ([]Trip, error) { return nil, nil })
		return err
	}
	_, withPrimaries := start(t, rollout.Options{})
	withShards, err := rollout.New(client, rollout.Options{Shards: []rollout.Shard{pools}, Share: 1})
	if err != nil {
		t.Fatal(err)
	}
	_, closure := rollout.Get(t.Context(), withShards, "trips:1", server)
	_, both := rollout.New(client, rollout.Options{Shards: []rollout.Shard{pools}, Primaries: []rollout.Primary{nil}})
	_, twice := rollout.New(client, rollout.Options{Shards: []rollout.Shard{pools, pools}})
	for i, err := range []error{lent(withPrimaries, pools), lent(withShards, rollout.Pgx(noPool{})), closure, both, twice} {
		if err == nil || !strings.Contains(err.Error(), "Options.Shards") {
			t.Errorf("case %d gave %v", i, err)
		}
	}
}

func TestTheQueryAnswersOnlyAReadThatFreshetHasFailed(t *testing.T) {
	fake, r := start(t, rollout.Options{Share: 1})
	fake.Set("trips:1", `{"id":1,"status":"cached"}`)
	fake.Fail("trips:2", freshet.ErrRefused)
	for key, want := range map[string]string{"trips:1": "cached", "trips:2": "primary"} {
		if trip, err := rollout.Get(t.Context(), r, key, server); err != nil || trip.Status != want {
			t.Errorf("%s gave %v, %v", key, trip, err)
		}
	}
	if stats := r.Stats(); stats.FromQuery != 0 || stats.FromFreshet != 1 || stats.FellBack != 1 {
		t.Error(stats)
	}
}
