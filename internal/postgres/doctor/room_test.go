package doctor

import (
	"net/url"
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
)

func TestAReplicasOwnSenderIsNotRoomForTheTier(t *testing.T) {
	t.Parallel()
	// The primary gives one sender to its replica, which leaves it one too few.
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Settings: map[string]string{"max_wal_senders": "16"}})
	expect(t, shard.Spec, "member s0m0: max_wal_senders leaves room for 15, and the tier uses up to 16")
}

func TestShardsOnOneServerEachNeedTheirRoom(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Settings: map[string]string{"max_wal_senders": "10"}})
	pgtest.Exec(t, shard.Primary(), "CREATE DATABASE second")
	other := shard.Spec.Shards[0]
	address, err := url.Parse(other.Members[0].URL)
	if err != nil {
		t.Fatal(err)
	}
	address.Path = "/second"
	other.Members = []config.Member{{Name: "s1m0", URL: address.String()}}
	spec := shard.Spec
	spec.Shards = []config.Shard{spec.Shards[0], other}
	want := "max_wal_senders leaves room for 10, and the tier uses up to 32"
	report := Examine(t.Context(), spec, nil)
	if !slices.ContainsFunc(report.Findings, func(f Finding) bool { return f.Problem == want }) {
		t.Errorf("got %+v", report.Findings)
	}
}
