package postgres

import (
	"sync"

	"golang.org/x/sync/semaphore"
)

// SendersPerKeeper is the most WAL senders that a keeper has on a member: its probe's, its stream's, its scout's, and a spare one.
const SendersPerKeeper = 4

// spares outlast keepers, since Patroni's finder belongs to none.
var spares sync.Map

// SpareSender is held for each brief replication connection, so that all of a node's to one member take turns.
// Otherwise they would pile up on a slow server, and shut out its replicas.
func (t Target) SpareSender() *semaphore.Weighted {
	spare, _ := spares.LoadOrStore([2]string{t.Node, t.Config().URL}, semaphore.NewWeighted(1))
	return spare.(*semaphore.Weighted)
}
