package node

import (
	"context"
	"errors"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres/patroni"
)

// leaderTimeout leaves time to try another member of etcd before the last proof runs out.
const leaderTimeout = 500 * time.Millisecond

// patroniEtcd is the connection that a node's keepers share. It is made when first needed, and
// again when a reload has changed its settings.
type patroniEtcd struct {
	mu       sync.Mutex
	settings *config.Etcd
	client   *clientv3.Client
}

func (p *patroniEtcd) get(settings *config.Etcd) (*clientv3.Client, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if settings == nil {
		return nil, errors.New("this node's file names no etcd")
	}
	if !settings.Equal(p.settings) {
		client, err := cluster.Dial(settings)
		if err != nil {
			return nil, err
		}
		p.close()
		p.settings, p.client = settings, client
	}
	return p.client, nil
}

// close needs the lock, or that no keeper runs.
func (p *patroniEtcd) close() {
	if p.client != nil {
		_ = p.client.Close() // it only read
	}
}

// leaderReading is a runner's reader of Patroni's key. It belongs to the one reading that is under way.
type leaderReading struct {
	path    string
	reader  *patroni.Reader
	failing bool
}

// ReadLeader implements keeper.Effects.
func (r *runner) ReadLeader(path string) {
	r.workers.Go(func() {
		reading, err := r.readLeader(path)
		if err != nil && !r.leader.failing && r.ctx.Err() == nil {
			r.logger.Warn("cannot read Patroni's leader key, so every member must answer", "error", err)
		}
		r.leader.failing = err != nil
		r.do(func(now clock.Instant) { r.keeper.LeaderRead(now, reading, err) })
	})
}

func (r *runner) readLeader(path string) (origin.Leadership, error) {
	client, err := r.node.keepers.patroni.get(r.node.config.Load().EtcdOfPatroni())
	if err != nil {
		return origin.Leadership{}, err
	}
	if r.leader.path != path {
		r.leader.path, r.leader.reader = path, patroni.NewReader(path)
	}
	ctx, cancel := context.WithTimeout(r.ctx, leaderTimeout)
	defer cancel()
	return r.leader.reader.Read(ctx, client)
}
