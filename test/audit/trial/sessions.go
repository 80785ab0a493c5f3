package trial

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"
)

// splitMultiGet has one multi-get answered partly before the replicas hold what its token names, and
// partly after. The session then reads again at a node that has heard nothing in between.
//
//  1. The replicas stop receiving. A stranger's commit waits for them, and the session's token covers it.
//  2. One node is frozen. The others answer with the old rows, and may lower the token to what is durable.
//  3. One of those is cut off. The replicas catch up, and the frozen node wakes and answers with new rows.
//  4. The node that was cut off must not give the session an old row again.
func (r *run) splitMultiGet(ctx context.Context) error {
	c, err := r.cluster()
	if err != nil {
		return err
	}
	order := rand.New(rand.NewPCG(r.Load.Seed, uint64(r.splits.Add(1)))).Perm(nodes)
	frozen, cutOff := c.Nodes[order[0]].PID, order[1]
	script := r.recorder.NewScript(0, 60)
	defer script.Close()
	script.MultiGet()
	time.Sleep(500 * time.Millisecond)

	resume, err := r.stopReplication(ctx)
	if err != nil {
		return err
	}
	var calls, cut sync.WaitGroup
	var errs [5]error
	calls.Go(func() { errs[0] = script.WriteAsStranger() })
	time.Sleep(100 * time.Millisecond)
	errs[1], errs[2] = script.CoverShard(ctx), syscall.Kill(frozen, syscall.SIGSTOP)
	calls.Go(script.MultiGet)
	time.Sleep(300 * time.Millisecond)
	cut.Go(func() {
		errs[3] = r.fault(ctx, fmt.Sprintf("{do: node_partition, node: %d, for_s: 2, from: [store, nodes]}", cutOff))
	})
	time.Sleep(200 * time.Millisecond)
	resume()
	time.Sleep(100 * time.Millisecond)
	errs[4] = syscall.Kill(frozen, syscall.SIGCONT)
	calls.Wait()
	script.ReadAt(cutOff)
	cut.Wait()
	return errors.Join(errs[:]...)
}
