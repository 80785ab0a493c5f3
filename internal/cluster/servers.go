package cluster

import (
	"context"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/model/wake"
)

// etcd's client sends its requests to each server in turn, and takes 12 s to give up one that is frozen or cut off. That is likeliest
// when a zone is lost, and so when reads and failovers depend on etcd. So a read that is slow is sent again, and after
// that or a slow renewal the node asks every server by itself, and keeps to those that answer.

const (
	// laggardAfter is how much later than the first server another may answer.
	laggardAfter = 200 * time.Millisecond
	// rollCallEvery is how often the servers are asked while one is avoided.
	rollCallEvery = time.Second
)

// readSoonest returns the first answer to a linearizable read, which it sends again whenever its patience has run out.
func (a *agent) readSoonest(ctx context.Context, patience time.Duration, reads ...clientv3.Op) (*clientv3.TxnResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	type answer struct {
		reply *clientv3.TxnResponse
		err   error
	}
	answers := make(chan answer, 1)
	for ; ; patience += patience / 4 {
		go func() {
			reply, err := a.client.Load().Txn(ctx).Then(reads...).Commit()
			select {
			case answers <- answer{reply, err}:
			default:
			}
		}()
		select {
		case first := <-answers:
			return first.reply, first.err
		case <-time.After(patience):
			wake.Up(a.cluster.slowServer)
		}
	}
}

// avoidSilentServers keeps the client's endpoints to those that answer.
func (a *agent) avoidSilentServers(ctx context.Context) {
	var client *clientv3.Client
	var all []string
	for again := (<-chan time.Time)(nil); sleep(ctx, laggardAfter); {
		select {
		case <-ctx.Done():
			return
		case <-a.cluster.slowServer:
		case <-again:
		}
		if current := a.client.Load(); current != client {
			client, all = current, current.Endpoints()
		}
		if len(all) == 1 {
			continue
		}
		if answering := a.rollCall(ctx, client, all); len(answering) > 0 {
			a.keepTo(client, answering)
		}
		again = nil
		if len(client.Endpoints()) < len(all) {
			again = time.After(rollCallEvery)
		}
	}
}

func (a *agent) keepTo(client *clientv3.Client, answering []string) {
	used := client.Endpoints()
	if slices.Equal(used, answering) {
		return
	}
	client.SetEndpoints(answering...)
	if silent := slices.DeleteFunc(used, func(endpoint string) bool { return slices.Contains(answering, endpoint) }); len(silent) > 0 {
		a.log.Info("avoiding servers of etcd that do not answer", "endpoints", silent)
		// The watch and the renewals may be on one of them, or on a server that waits for one as its leader.
		wake.Up(a.startOver)
		a.lease.changeServer()
	}
}

// rollCall returns the endpoints that answer a linearizable read about as soon as the first does, in order.
func (a *agent) rollCall(ctx context.Context, client *clientv3.Client, endpoints []string) (answering []string) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	answers := make(chan string, len(endpoints))
	for _, endpoint := range endpoints {
		go func() {
			conn, err := client.Dial(endpoint)
			if err != nil {
				return
			}
			defer conn.Close()
			// A read that has waited through an election fails when that ends.
			for range 2 {
				if _, err := pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: []byte(a.prefix + tallyKey)}); err == nil {
					answers <- endpoint
					return
				}
			}
		}()
	}
	for len(answering) < len(endpoints) && ctx.Err() == nil {
		select {
		case endpoint := <-answers:
			answering = append(answering, endpoint)
			if len(answering) == 1 {
				time.AfterFunc(laggardAfter, cancel)
			}
		case <-ctx.Done():
		}
	}
	return slices.DeleteFunc(slices.Clone(endpoints), func(endpoint string) bool { return !slices.Contains(answering, endpoint) })
}
