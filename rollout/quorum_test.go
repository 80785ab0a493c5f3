package rollout_test

import (
	"context"
	"errors"
	"reflect"
	"strings"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/rollout"
)

func TestASuccessorsQuorumDoesNotVouchForAQueryOfTheOldPrimary(t *testing.T) {
	old := owning(primaryWith(func() string { return "" }))[0]
	fake, r := start(t, rollout.Options{Primaries: []rollout.Primary{func(ctx context.Context, sql string, into ...any) error {
		if !strings.Contains(sql, "await_quorum") {
			return old(ctx, sql, into...)
		}
		// Its start, if that is asked for, stays zero.
		reflect.ValueOf(into[0]).Elem().SetBool(true)
		reflect.ValueOf(into[1]).Elem().SetBool(true)
		return nil
	}}})
	if trip, err := rollout.Get(freshet.WithSession(t.Context(), fake.Client.NewSession()), r, "trips:1", server); !errors.Is(err, freshet.ErrRefused) {
		t.Errorf("got %v, %v", trip, err)
	}
}
