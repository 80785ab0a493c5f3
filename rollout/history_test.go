package rollout_test

import (
	"context"
	"errors"
	"reflect"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/rollout"
)

func TestAHistoryThatFailsIsNotTakenForNoSetUp(t *testing.T) {
	healthy := primaryWith(func() string { return "" })[0]
	fake, r := start(t, rollout.Options{Share: rollout.Ready, Primaries: []rollout.Primary{func(ctx context.Context, sql string, into ...any) error {
		if strings.Contains(sql, "freshet.history()") {
			return &pgconn.PgError{Code: "42883", Message: "a function is missing"}
		}
		if strings.Contains(sql, "to_regproc") {
			reflect.ValueOf(into[0]).Elem().SetBool(true)
			reflect.ValueOf(into[1]).Elem().SetBool(true)
		}
		return healthy(ctx, sql, into...)
	}}})
	fake.Fail("trips:1", freshet.ErrRefused)
	session, _ := fake.Client.ResumeSession("")
	_, err := rollout.Get(freshet.WithSession(t.Context(), session), r, "trips:1", server)
	if !errors.Is(err, freshet.ErrRefused) || !strings.Contains(err.Error(), "a function is missing") {
		t.Errorf("got %v", err)
	}
}
