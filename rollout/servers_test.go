package rollout_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/rollout"
)

// onReplicas returns the token of a session that has only read replicas.
func onReplicas() string {
	var session token.Session
	session.Note(0, token.FromReplica, time.Now())
	return session.Text()
}

func TestAQueryThatAlwaysReadsThePrimaryKeepsTheNextOffTheReplicas(t *testing.T) {
	_, r := start(t, rollout.Options{})
	_, held := status(t, r, onReplicas(), func(context.Context) (*Trip, error) { return new(Trip), nil })
	if got, _ := status(t, r, held, server); got != "primary" {
		t.Errorf("it then got the %s's row", got)
	}
}

func TestASessionDoesNotGoBackBetweenTwoReplicas(t *testing.T) {
	_, r := start(t, rollout.Options{})
	held, replicas := onReplicas(), []string{"newer", "older"}
	var got string
	for _, row := range replicas {
		got, held = status(t, r, held, func(ctx context.Context) (*Trip, error) {
			if rollout.NeedsPrimary(ctx) {
				return &Trip{Status: replicas[0]}, nil
			}
			return &Trip{Status: row}, nil
		})
	}
	var broken error
	if got != replicas[0] {
		broken = fmt.Errorf("it got the %s row", got)
	}
	knownbug.Assumed(t, "N602", broken)
}

func TestAFallbackWithNoSessionNeedsThePrimary(t *testing.T) {
	fake, r := start(t, rollout.Options{Share: 1})
	fake.Fail("trips:1", freshet.ErrRefused)
	if trip, err := rollout.Get(t.Context(), r, "trips:1", server); err != nil || trip.Status != "primary" {
		t.Errorf("got %v, %v", trip, err)
	}
}
