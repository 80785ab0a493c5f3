// Package rig runs a loaded sandbox in a child process.
//
// A sandbox relays every stream, probe and fill, which costs more than the Go client does. In a
// process of its own, that work neither counts as the client's nor competes for its scheduler. The
// child stops everything as soon as its connection to the parent closes, however the parent went.
package rig

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"net/rpc/jsonrpc"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/bench/report"
	"github.com/freshet/freshet/internal/lab/sandbox"
	"github.com/freshet/freshet/internal/lab/sandbox/cpus"
	"github.com/freshet/freshet/internal/lab/workload"
)

// Options describes the sandbox.
type Options struct {
	Run report.Run
	// Dir receives the logs, and Binary is the freshet program.
	Dir, Binary string
	// Zones is as in sandbox.Options.
	Zones int
	// StoreOnly starts no cache node.
	StoreOnly bool
	// SharedCPUs lets the store use every processor.
	SharedCPUs bool
	Store      Store
}

// Order is what the child is told to start. It has only the store's processors itself.
type Order struct {
	Options
	NodeCPUs cpus.Set
}

// Store chooses the kind of shard. The zero value is three members with quorum commit.
type Store struct {
	// These mean the same as in sandbox.Options.
	Replicas int
	Async    bool
	Acks     config.Acks
}

// Rig is the parent's handle on the sandbox. It is safe for concurrent use.
type Rig struct {
	child  *exec.Cmd
	calls  *rpc.Client
	quiet  chan struct{} // closed when the child's log has ended
	routes routes
}

// Start returns once the rows are loaded and reads work. It passes each step of a fault to event.
func Start(ctx context.Context, o Options, event func(string)) (*Rig, error) {
	child := exec.Command(o.Binary, "bench", "rig")
	// Ctrl-C is for the parent, which stops things in order. Linux may also share out the processors
	// by session, and the relays must not use up the generator's share.
	child.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	requests, err1 := child.StdinPipe()
	replies, err2 := child.StdoutPipe()
	log, err3 := child.StderrPipe()
	all, err4 := cpus.Mine()
	if err := errors.Join(err1, err2, err3, err4); err != nil {
		return nil, err
	}
	forStore := all.ForStore()
	if o.SharedCPUs {
		forStore = all
	}
	if err := forStore.Confine(child.Start); err != nil {
		return nil, fmt.Errorf("start the sandbox: %w", err)
	}
	r := &Rig{child: child, calls: jsonrpc.NewClient(pipes{replies, requests}), quiet: make(chan struct{})}
	go r.relayLog(log, event)
	info, err := call[sandbox.Info](ctx, r, "Up", Order{o, all})
	if err != nil {
		return nil, errors.Join(err, r.Close())
	}
	r.routes.start(info)
	return r, nil
}

// pipes is a connection over standard input and output.
type pipes struct {
	io.Reader
	io.WriteCloser
}

func (r *Rig) relayLog(log io.Reader, event func(string)) {
	defer close(r.quiet)
	lines := json.NewDecoder(log)
	for {
		var line struct{ Msg, Error string }
		if err := lines.Decode(&line); errors.Is(err, io.EOF) {
			return
		} else if err != nil {
			_, _ = io.Copy(os.Stderr, io.MultiReader(lines.Buffered(), log)) // a crash's report
			return
		}
		if line.Error != "" {
			line.Msg += ": " + line.Error
		}
		event(line.Msg)
	}
}

func call[Reply, Request any](ctx context.Context, r *Rig, method string, request Request) (Reply, error) {
	var reply, none Reply
	select {
	case done := <-r.calls.Go("Sandbox."+method, request, &reply, make(chan *rpc.Call, 1)).Done:
		return reply, done.Error
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

// Close stops the sandbox and deletes its databases.
func (r *Rig) Close() error {
	r.calls.Close()
	<-r.quiet
	return r.child.Wait()
}

// Info describes the sandbox as it is now.
func (r *Rig) Info(ctx context.Context) (sandbox.Info, error) {
	return call[sandbox.Info](ctx, r, "Info", none{})
}

// NodeServing returns the holder of a key that has had the most requests.
func (r *Rig) NodeServing(ctx context.Context, key string) (workload.Node, error) {
	return call[workload.Node](ctx, r, "HottestNode", key)
}

// OriginReads returns the keys that all shards were asked for in a Unix second.
func (r *Rig) OriginReads(ctx context.Context, second int64) (int, error) {
	return call[int](ctx, r, "OriginReads", second)
}

// Watch returns, when the workload has ended, what was seen from the sandbox's side.
func (r *Rig) Watch(ctx context.Context, zero time.Time) (*report.Record, error) {
	return call[*report.Record](ctx, r, "Watch", zero)
}
