package fleet

import (
	"context"

	"github.com/freshet/freshet/internal/lab/sandbox/proc"
	"github.com/freshet/freshet/internal/lab/workload"
)

// zombieTime is how long a replaced primary stays as it is after it wakes.
const zombieTime workload.Seconds = 5

// Zones returns their number, which is that of the etcd servers.
func (p *Plan) Zones() int { return len(p.cluster.Etcd) }

// zoneOf returns the zone of a node or an etcd server, or of a member if the number is its own plus its shard's.
func (p *Plan) zoneOf(number int) workload.Zone { return workload.Zone(number % p.Zones()) }

// lostMember returns the member of a shard that a fault kills or freezes.
func (p *Plan) lostMember(f workload.Fault, shard int) (number int, lost bool) {
	for number := range membersPerShard {
		if f.Do == workload.ZoneLoss && p.zoneOf(shard+number) == f.Zone {
			return number, true
		}
	}
	return 0, f.Do == workload.PrimaryCrash && f.Shard == shard
}

// lose kills or freezes a process until a fault's end.
func (h *Host) lose(ctx context.Context, f workload.Fault, p *proc.Process, restart func(context.Context) error) error {
	switch {
	case !p.Alive(): // another fault has it
	case f.Silent:
		p.Pause()
		if h.outlast(ctx, f) {
			p.Resume()
		}
	default:
		p.Kill()
		if h.outlast(ctx, f) {
			return restart(ctx)
		}
	}
	return nil
}

func (n *node) lose(ctx context.Context, f workload.Fault) error {
	return n.host.lose(ctx, f, n.process.Load(), n.start)
}

func (e *etcdServer) lose(ctx context.Context, f workload.Fault) error {
	return e.host.lose(ctx, f, e.process.Load(), e.start)
}

// lose kills or freezes the member until a fault's end, and brings it back as a replica.
func (m *member) lose(ctx context.Context, f workload.Fault) error {
	h, wasPrimary := m.host, m.server.IsPrimary()
	if f.Silent {
		m.server.Pause()
	} else {
		m.server.Kill()
	}
	if !h.outlast(ctx, f) {
		return nil
	}
	m.server.Resume()
	if !wasPrimary {
		return m.server.Start(ctx)
	}
	if f.Silent {
		f.For += zombieTime
		if !h.outlast(ctx, f) {
			return nil
		}
		m.server.Kill()
	}
	return m.server.Rejoin(ctx)
}
