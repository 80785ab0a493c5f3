//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A node is warm once it has answered warmShare of the reads from memory, in warmGlances in a row.
	warmShare, warmGlances = 0.95, 10
	glance                 = 100 * time.Millisecond
	// warmPatience is how long a restart is followed.
	warmPatience = time.Minute
)

// restarted is how the whole node fared. The times after stopped count from the new process's start, and are zero for what never came.
type restarted struct {
	stopped, connected, firstHit, warm time.Duration
	// lastShare is that of the hits in the last glances, and startCPU what the new process had used by then.
	lastShare  float64
	startCPU   time.Duration
	savedBytes int64
	// whileStopping and sinceStart are the clients' tallies.
	whileStopping, sinceStart tally
	wrong                     int64
	reads                     float64
}

func (r *restarted) String() string {
	warm := fmt.Sprintf("%.0f%% hits after %.2f s", 100*warmShare, r.warm.Seconds())
	if r.warm == 0 {
		warm = fmt.Sprintf("only %.1f%% hits after %v", 100*r.lastShare, warmPatience)
	}
	return fmt.Sprintf("It stopped in %.2f s, with %d MB saved, and hits had a p99 of %d µs meanwhile.\n"+
		"From its start: all clients in %.2f s, the first hit after %.2f s, and %s, for %.1f s of CPU. It refused %.2f s of its reads since they had connected.",
		r.stopped.Seconds(), r.savedBytes/1e6, r.whileStopping.hits.ValueAtQuantile(99),
		r.connected.Seconds(), r.firstHit.Seconds(), warm, r.startCPU.Seconds(), float64(r.sinceStart.refused)/r.reads)
}

// restart stops the whole node in order and starts it again, under a stage's load. It returns once the node is warm, or will not be in time.
func (c *cluster) restart(ctx context.Context, s stage) (_ *restarted, err error) {
	r := &restarted{reads: s.reads, wrong: c.clients.take().wrong}
	c.set(s)
	c.clients.nodeStops.Store(true)
	began := time.Now()
	if err := c.nodes[0].Process.Signal(syscall.SIGTERM); err != nil {
		return nil, err
	}
	select {
	case index := <-c.ended:
		if index != 0 || !c.nodes[0].ProcessState.Success() {
			return nil, fmt.Errorf("%s has failed; its log ends:\n%s", nodeName(index), c.logTail(index))
		}
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	r.stopped, r.whileStopping = time.Since(began), c.clients.take()
	if r.wrong += r.whileStopping.wrong; r.wrong > 0 {
		return nil, fmt.Errorf("an answer was wrong: %s", c.clients.firstWrong())
	}
	c.disconnect()
	if r.savedBytes, err = c.settleFiles(); err != nil {
		return nil, err
	}

	began = time.Now()
	if err := c.forWhole.Confine(func() error { return c.startNode(0) }); err != nil {
		return nil, err
	}
	if err := errors.Join(c.await(ctx, "the whole node to listen", c.listens), c.turn(ctx)); err != nil {
		return nil, err
	}
	if c.clients, err = connect(c); err != nil {
		return nil, err
	}
	r.connected = time.Since(began)
	c.set(s)
	err = c.followWarming(ctx, r, began)
	r.startCPU, r.wrong = cpuTime(c.nodes[0].Process.Pid), r.sinceStart.wrong
	return r, errors.Join(err, c.turn(ctx))
}

func (c *cluster) followWarming(ctx context.Context, r *restarted, began time.Time) error {
	var warmSince time.Duration
	for streak := 0; streak < warmGlances; {
		from := time.Since(began)
		if err := c.sleep(ctx, glance); err != nil || from > warmPatience {
			return err
		}
		t := c.clients.take()
		r.sinceStart.refused, r.sinceStart.wrong = r.sinceStart.refused+t.refused, r.sinceStart.wrong+t.wrong
		hits := t.answered - t.waited
		if hits > 0 && r.firstHit == 0 {
			r.firstHit = time.Since(began)
		}
		// Reads that go unanswered are no hits, and neither are those that the clients failed to send.
		due := r.reads * (time.Since(began) - from).Seconds()
		r.lastShare = float64(hits) / max(float64(t.answered+t.refused), due/2)
		if streak++; r.lastShare < warmShare {
			streak, warmSince = 0, time.Since(began)
		}
	}
	r.warm = max(warmSince, r.firstHit)
	return nil
}

func (c *cluster) listens() bool {
	conn, err := net.Dial("tcp", c.addr)
	return err == nil && conn.Close() == nil
}

func (c *cluster) disconnect() {
	if c.clients != nil {
		c.clients.close()
		c.clients = nil
	}
}

// settleFiles returns the size of the saved rows. With ColdDisk it takes them out of the page cache.
func (c *cluster) settleFiles() (bytes int64, _ error) {
	entries, err := os.ReadDir(c.dir.savedRows())
	if err != nil && c.SaveRows {
		return 0, err
	}
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), ".rows") {
			continue
		}
		file, err := os.Open(filepath.Join(c.dir.savedRows(), entry.Name()))
		if err != nil {
			return 0, err
		}
		info, err := file.Stat()
		if err == nil && c.ColdDisk {
			err = errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		}
		if err = errors.Join(err, file.Close()); err != nil {
			return 0, err
		}
		bytes += info.Size()
	}
	return bytes, nil
}
