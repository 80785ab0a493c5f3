package e2e

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

func TestMissesGoOnAtOnceBesideACommitThatWaitsForTheOnlyReplica(t *testing.T) {
	variants(t, map[string]int{"one node": 1, "three nodes": 3}, func(t *testing.T, nodes int) {
		c := loseOnlyReplica(t, nodes, pgtest.Options{Replicas: 1})
		c.neverRefuses("trips:2", tripRow(2, 0))
	})
}
