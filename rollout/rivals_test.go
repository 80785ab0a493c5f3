package rollout_test

import (
	"context"
	"errors"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/rollout"
)

// twoPrimaries returns a writer's read through a pool that asks the primary of some timeline. The query gives the older row of the second.
func twoPrimaries(t *testing.T) (read func(timeline int64) error) {
	var asked atomic.Int64
	deposed := primaryWith(func() string { return "" })[0]
	fake, r := start(t, rollout.Options{Share: rollout.Ready, Primaries: []rollout.Primary{func(ctx context.Context, sql string, into ...any) error {
		err := deposed(ctx, sql, into...)
		if strings.Contains(sql, "pg_current_wal_insert_lsn") {
			reflect.ValueOf(into[3]).Elem().SetInt(asked.Load())
		}
		return err
	}}})
	fake.Fail("trips:1", freshet.ErrRefused)
	return func(timeline int64) error {
		asked.Store(timeline)
		session, _ := fake.Client.ResumeSession(written)
		_, err := rollout.Get(freshet.WithSession(t.Context(), session), r, "trips:1", server)
		return err
	}
}

func TestAPoolThatHasLedToTwoPrimariesVouchesForNothing(t *testing.T) {
	read := twoPrimaries(t)
	_, _ = read(1), read(2)
	if err := read(1); !errors.Is(err, freshet.ErrRefused) || !strings.Contains(err.Error(), "two primaries") {
		t.Errorf("got %v", err)
	}
}

func TestADeposedPrimaryDoesNotVouchBeforeItsSuccessorIsHeard(t *testing.T) {
	var broken error
	if twoPrimaries(t)(1) == nil {
		broken = errors.New("the writer got the older row")
	}
	knownbug.Assumed(t, "N509", broken)
}
