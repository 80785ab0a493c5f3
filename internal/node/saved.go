package node

import (
	"github.com/freshet/freshet/internal/cache/saved"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/node/admin"
	"github.com/freshet/freshet/internal/node/datadir"
)

// startSaving loads the rows in data_dir, if the node has one, and saves them from then on.
func (n *node) startSaving() {
	n.dataDir.Start(datadir.Options{
		Cache: n.cache, Shards: len(n.cluster.View().Spec.Shards), Owner: n.rowsOwner, Seating: n.seating, Logger: n.logger,
		Memory: n.memory, Held: func() bool { return n.rig != nil && n.rig.HoldsSave() },
	})
}

// saveLast saves the rows during the handover. Other nodes that are stopping too then take over nothing from this one.
func (n *node) saveLast() {
	if n.dataDir != nil {
		n.cluster.BeginLeaving()
		n.dataDir.Stop()
	}
}

// rowsOwner has the peer secret, which no client knows. A single node need not have one that lasts, and so uses the admin's.
func (n *node) rowsOwner() saved.Owner {
	cfg := n.config.Load()
	owner, secrets := saved.Owner{Cluster: n.cluster.View().Cluster.ID, Release: admin.Version()}, cfg.Auth.Peer
	if cfg.Etcd == nil {
		secrets = cfg.Auth.Admin
	}
	for _, secret := range secrets {
		owner.Secrets = append(owner.Secrets, secret.Reveal())
	}
	if owner.Secrets == nil {
		owner.Secrets = []string{""}
	}
	return owner
}

func (n *node) seating() datadir.Seating {
	m := n.cluster.View().Map
	return datadir.Seating{Seat: n.seatToKeep(m), Nodes: m.Nodes}
}

// seatToKeep is zero for a seat beyond the number of nodes in its row. A restart should close the gap that has left, which unbalances the groups.
func (n *node) seatToKeep(m *placement.Map) uint16 {
	i, listed := m.Index(n.id)
	if !listed {
		return 0
	}
	self, inRow := m.Nodes[i], 0
	for _, other := range m.Nodes {
		if other.Row() == self.Row() {
			inRow++
		}
	}
	if int(self.Seat) >= inRow {
		return 0
	}
	return self.Seat
}
