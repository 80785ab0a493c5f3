package bench_test

import (
	"context"
	"errors"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/bench"
	"github.com/freshet/freshet/internal/lab/bench/check"
	"github.com/freshet/freshet/internal/lab/bench/rig"
	"github.com/freshet/freshet/internal/lab/bench/traffic"
	"github.com/freshet/freshet/internal/lab/bench/watch"
	"github.com/freshet/freshet/internal/lab/workload"
)

// forever is a cache that never invalidates.
type forever struct {
	*pgxpool.Pool
	rows   sync.Map
	faults []workload.Kind
}

func (f *forever) Get(ctx context.Context, key string) (freshet.Row, error) {
	if row, found := f.rows.Load(key); found {
		return row.([]byte), nil
	}
	var row []byte
	err := f.QueryRow(ctx, "SELECT row_to_json(trips)::text FROM trips WHERE id = $1", strings.TrimPrefix(key, "trips:")).Scan(&row)
	if err != nil && !errors.Is(err, pgx.ErrNoRows) {
		return nil, err
	}
	f.rows.Store(key, row)
	return row, nil
}

func (f *forever) GetStrict(ctx context.Context, key string) (freshet.Row, error) {
	return f.Get(ctx, key)
}

func (f *forever) GetMany(ctx context.Context, keys []string) []freshet.Result {
	results := make([]freshet.Result, len(keys))
	for i, key := range keys {
		results[i].Row, results[i].Err = f.Get(ctx, key)
	}
	return results
}

func (f *forever) NewSession() traffic.Session                            { return f }
func (*forever) Commit(ctx context.Context, tx pgx.Tx, _ ...string) error { return tx.Commit(ctx) }
func (*forever) Addrs() []string                                          { return nil }
func (*forever) Nodes() []watch.Node                                      { return []watch.Node{{Name: "self", PID: os.Getpid()}} }

func (f *forever) Fault(_ context.Context, fault workload.Fault, _ string) error {
	f.faults = append(f.faults, fault.Do)
	return nil
}

func TestAnotherCacheGetsTheSameLoadFaultsAndChecks(t *testing.T) {
	peer := &forever{}
	result := run(t, bench.Local{
		// Only a sample of the rows is checked for linearizability, so those must get strict reads too.
		Workload: small(strings.Replace(ordinary, "strict_share: 0.02", "strict_share: 0.4", 1) + "duration_s: 3, faults: [{at_s: 1, do: node_restart, node: 0}]"),
		Peer: func(ctx context.Context, store *rig.Rig, _ *workload.Workload) (bench.Peer, error) {
			info, err := store.Info(ctx)
			if err == nil {
				peer.Pool, err = pgxpool.New(ctx, info.Shards[0].Members[0].TierURL)
			}
			return peer, err
		},
		Connect: func(context.Context, bench.Setting, *traffic.Generator) (traffic.Target, func(), error) {
			return peer, func() {}, nil
		},
	})
	found := result.Findings.Counts
	for _, want := range []check.Promise{check.BoundedStaleness, check.ReadYourWrites, check.StrictRead, check.Linearizability} {
		if found[want] == 0 {
			t.Errorf("no violation of %s", want)
		}
	}
	if t.Failed() || result.OriginPeak == 0 || len(peer.faults) != 1 || found[check.NeverWritten]+found[check.TierWrite] > 0 {
		t.Errorf("the peer ran %v:\n%s", peer.faults, result)
	}
}
