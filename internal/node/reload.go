package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/cluster/peer"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/node/admin"
)

func (n *node) reloadOnHangup(ctx context.Context, hangups <-chan os.Signal) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-hangups:
			n.Reload(ctx, cluster.IfEdited)
		}
	}
}

// Reload implements admin.Backend.
func (n *node) Reload(ctx context.Context, publish cluster.Publish) admin.Reloaded {
	n.reloading.Lock()
	defer n.reloading.Unlock()
	outcome := n.reload(ctx, publish)
	if len(outcome.FromEnvironment) > 0 {
		n.logger.Warn("a reload cannot renew secrets that come from the environment; restart, or use {file: PATH}", "settings", outcome.FromEnvironment)
	}
	if len(outcome.Ignored) > 0 {
		n.logger.Error("the configuration, or part of it, was not reloaded", "ignored", outcome.Ignored, "took", outcome.Took)
	} else {
		n.logger.Info("reloaded the configuration", "file", n.config.Load().Path, "took", outcome.Took)
	}
	return outcome
}

// reload takes each part of the file that it can, so that trouble with one holds up no other.
func (n *node) reload(ctx context.Context, publish cluster.Publish) (outcome admin.Reloaded) {
	ignore := func(what string, why any) { outcome.Ignored = append(outcome.Ignored, fmt.Sprint(what, ": ", why)) }
	old := n.config.Load()
	next, needRestart, err := old.Reread()
	if err == nil {
		// A file that the others reject may be another cluster's.
		err = errors.Join(checkCertificate(old, next), n.tryCredentials(ctx, old, next))
	}
	if err != nil {
		ignore("the whole file", err)
		return outcome
	}
	n.needRestart.Store(&needRestart)
	for _, setting := range needRestart {
		ignore(setting, "this change needs a restart")
	}
	outcome.Took, outcome.FromEnvironment = next.ChangedSecrets(old), next.FromEnvironment
	if !next.Etcd.Equal(old.Etcd) {
		if err := n.cluster.Reconnect(ctx, next.Etcd); err != nil {
			ignore("etcd", err)
			next.Etcd = old.Etcd
		} else {
			outcome.Took = append(outcome.Took, "etcd")
		}
	}
	n.config.Store(next)
	n.mesh.SetCredentials(peerCredentials(next))
	n.shared.Recheck()
	if closed := n.edge.CloseRevoked(); closed > 0 {
		n.logger.Warn("closed clients' connections, whose secret has been removed", "connections", closed)
	}
	const store = "shards, tables and limits"
	differed := len(n.cluster.Differences(next.Spec)) > 0 || publish == cluster.Always && n.cluster.View().Dispute != ""
	err = n.cluster.Reload(ctx, next, publish)
	switch left := n.cluster.Differences(next.Spec); {
	case err != nil:
		ignore(store, err)
	case len(left) > 0:
		remedy := admin.DifferenceRemedy
		if obstacle := n.cluster.Obstacle(); obstacle != nil {
			remedy = obstacle.Error()
		}
		ignore(store, fmt.Sprintf("%s; %s", left[0], remedy))
	case differed:
		n.cluster.AwaitDecisions(ctx)
		outcome.Took = append(outcome.Took, store)
	}
	return outcome
}

// checkCertificate fails if the old certificate is accepted at one of the node's addresses, and the new one would not be.
func checkCertificate(old, next *config.Node) error {
	if old.TLS == nil || next.TLS == nil {
		return nil
	}
	for _, addr := range []string{next.Advertise, next.PeerAdvertise, next.HTTPAdvertise} {
		host, _, _ := net.SplitHostPort(addr) // The file's check has parsed it.
		err := config.VerifyOwn(next.TLS, cmp.Or(next.TLS.ServerName, host))
		if err != nil && config.VerifyOwn(old.TLS, cmp.Or(old.TLS.ServerName, host)) == nil {
			return fmt.Errorf("tls.cert would be rejected at %s: %w", addr, err)
		}
	}
	return nil
}

// tryCredentials fails if a running node would no longer accept this one.
func (n *node) tryCredentials(ctx context.Context, old, next *config.Node) error {
	if changed := next.ChangedSecrets(old); !slices.Contains(changed, "auth.peer") && !slices.Contains(changed, "tls") {
		return nil
	}
	for _, other := range n.cluster.View().Map.Nodes {
		if other.ID == n.id || !n.mesh.KnownBy(other.ID) {
			continue
		}
		if err := (peers{n, next}).Greet(ctx, other); errors.Is(err, peer.ErrRejected) {
			return fmt.Errorf("node %q would reject this one: %w; keep the old auth.peer and authority listed until every node has the new", other.ID, err)
		}
	}
	return nil
}
