package e2e

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

func TestMissesGoOnAtOnceBesideACommitThatWaitsForTheOnlyReplica(t *testing.T) {
	variants(t, map[string]int{"one node": 1, "three nodes": 3}, func(t *testing.T, nodes int) {
		undisturbed(t, func(t *testing.T, neverRefuses refusalCheck) {
			c := loseOnlyReplica(t, nodes, pgtest.Options{Replicas: 1})
			neverRefuses(c, "trips:2", tripRow(2, 0))
		})
	})
}
