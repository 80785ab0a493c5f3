package node

import "github.com/freshet/freshet/internal/postgres"

// fills stands for their connections, which are not made through a postgres.Target.
const fills postgres.Purpose = "fill"

// queries counts what a keeper has asked of its shard. It is guarded by the runner's lock, under which all effects run.
type queries map[postgres.Purpose]uint64

// byName has every purpose, since Prometheus overlooks the first rise of a counter that it has never seen at zero.
func (q queries) byName() map[string]uint64 {
	counts := map[string]uint64{}
	for _, purpose := range []postgres.Purpose{fills, postgres.Probe, postgres.Redial, postgres.ForceRecord, postgres.Stream, postgres.Scout, postgres.Survey} {
		counts[string(purpose)] = q[purpose]
	}
	return counts
}
