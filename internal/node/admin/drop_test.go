package admin

import (
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/config"
)

func TestADropTakesTheLookUpsOfTheSameRelationAlong(t *testing.T) {
	got := withLookups([]string{"trips"}, []config.Table{
		{Name: "trips"},
		{Name: "fares", Relation: "trips"},
		{Name: "last_trips", Relation: "public.trips", By: []string{"rider"}},
		{Name: "by_phone", Relation: "users", Key: []string{"phone"}},
	})
	if want := []string{"trips", "last_trips"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
