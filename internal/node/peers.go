package node

import (
	"context"
	"fmt"
	"slices"

	"github.com/freshet/freshet/internal/cluster/peer"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/placement"
)

// peers is a node's mesh as a cluster.Peers, which greets with one file's credentials.
type peers struct {
	node *node
	file *config.Node
}

func (p peers) Heard(id placement.NodeID) bool   { return p.node.serves(id) }
func (p peers) KnownBy(id placement.NodeID) bool { return p.node.mesh.KnownBy(id) }

func (p peers) Greet(ctx context.Context, node placement.Node) error {
	return p.node.mesh.Greet(ctx, peerCredentials(p.file), node)
}

func peerCredentials(cfg *config.Node) peer.Credentials {
	credentials := peer.Credentials{TLS: cfg.TLS}
	for _, secret := range cfg.Auth.Peer {
		credentials.Secrets = append(credentials.Secrets, secret.Reveal())
	}
	return credentials
}

// unwelcome says why the other nodes would not feed this one, or could not hand their shards to it. It must not take traffic then.
func (n *node) unwelcome(m *placement.Map) string {
	if n.editions.outdated.Load() {
		return "it " + missedChange
	}
	i, listed := m.Index(n.id)
	joining := !listed || m.Nodes[i].State == placement.Joining
	// What other joining nodes think of this one counts only if there are no others.
	others := slices.DeleteFunc(slices.Clone(m.Nodes), func(other placement.Node) bool { return other.ID == n.id })
	established := slices.DeleteFunc(slices.Clone(others), func(other placement.Node) bool { return other.State == placement.Joining })
	if !joining || len(established) > 0 {
		others = established
	}
	var accepting, rejecting, unaware, silent []placement.NodeID
	for _, other := range others {
		switch id := other.ID; {
		case n.mesh.RejectedBy(id):
			rejecting = append(rejecting, id)
		case n.mesh.KnownBy(id):
			accepting = append(accepting, id)
		case n.mesh.Heard(id):
			unaware = append(unaware, id)
		default:
			silent = append(silent, id)
		}
	}
	switch {
	case len(rejecting) > len(accepting):
		return fmt.Sprintf("nodes %q reject this one; give all the same auth.peer, and certificates from tls.ca", rejecting)
	case !joining || len(established) == 0:
		return ""
	case len(unaware) > 0:
		return fmt.Sprintf("nodes %q do not connect to this one; check that they reach etcd and its peer_advertise, and trust its certificate", unaware)
	case len(silent) > len(accepting):
		return fmt.Sprintf("nodes %q do not answer; check the network between the peer ports", silent)
	}
	return n.loginObstacle()
}
