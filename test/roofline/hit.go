//go:build linux

package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/internal/lab/sandbox/cpus"
)

const hitConnections = 64

// hits compares a saturated node's time for a GET with that of the floor's server, which has one thread.
// A node that may use more serves more, but its threads then sleep between batches, which costs time too.
func hits(ctx context.Context) error {
	mine, err := cpus.Mine()
	if err != nil {
		return err
	}
	if err := hitsOn(ctx, mine[len(mine)-1:], "one core"); err != nil {
		return err
	}
	return hitsOn(ctx, nil, "any cores")
}

func hitsOn(ctx context.Context, on cpus.Set, where string) error {
	c, err := startWarmCluster(ctx, 1, on)
	if err != nil {
		return err
	}
	defer c.close()
	if err := awaitHugePages(c.info.Nodes[0].PID); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	server := floorCommand(ctx, "resp", fmt.Sprint("-keys=", *keys))
	greeting, err := server.StdoutPipe()
	if err = errors.Join(err, on.Confine(server.Start)); err != nil {
		cancel()
		return err
	}
	defer func() {
		cancel()
		_ = server.Wait() // It is killed.
	}()
	var port string
	if _, err := fmt.Fscan(greeting, &port); err != nil {
		return err
	}
	// The floor's rows are not JSON.
	isLong := func(answer []byte, _ int) bool { return len(answer) > bodyBytes }
	for _, depth := range []int{64, 8, 1} {
		err := compare(
			func() ([]float64, error) { return hitCost(ctx, "127.0.0.1:"+port, server.Process.Pid, depth, isLong) },
			func() ([]float64, error) {
				return hitCost(ctx, c.info.Nodes[0].Addr, c.info.Nodes[0].PID, depth, isRow)
			},
			fmt.Sprintf("a hit at depth %d, on %s: µs of the server", depth, where))
		if err != nil {
			return err
		}
	}
	return nil
}

// awaitHugePages waits until a node has stopped merging its new pages. The floor's are huge from the start.
func awaitHugePages(pid int) error {
	huge := regexp.MustCompile(`AnonHugePages: *\d+`)
	for before := ""; ; time.Sleep(3 * time.Second) {
		summary, err := os.ReadFile(fmt.Sprintf("/proc/%d/smaps_rollup", pid))
		if now := huge.FindString(string(summary)) + "."; err == nil && now != before {
			before = now
			continue
		}
		return err
	}
}

func hitCost(ctx context.Context, addr string, pid, depth int, right func([]byte, int) bool) ([]float64, error) {
	reading, stop := context.WithCancel(ctx)
	defer stop()
	var hits atomic.Int64
	var readers errgroup.Group
	for range hitConnections {
		readers.Go(func() error {
			p, err := dial(addr, right)
			if err != nil {
				return err
			}
			defer p.Close()
			for rows := make([]int, depth); reading.Err() == nil; hits.Add(int64(depth)) {
				for i := range rows {
					rows[i] = rand.IntN(*keys)
				}
				if err := p.get(rows); err != nil {
					return err
				}
			}
			return nil
		})
	}
	time.Sleep(*duration / 8)
	before, hitsBefore := usageOf([]int{pid}), hits.Load()
	time.Sleep(*duration / 2)
	cpu, count := usageOf([]int{pid}).cpu-before.cpu, hits.Load()-hitsBefore
	stop()
	return []float64{float64(cpu.Microseconds()) / float64(count)}, errors.Join(readers.Wait(), ctx.Err())
}

// warm reads every row from a node.
func warm(ctx context.Context, addr string) error {
	const step = 500
	p, err := dial(addr, isRow)
	if err != nil {
		return err
	}
	defer p.Close()
	for first, refusals := 0, 0; first < *keys && ctx.Err() == nil; {
		var rows []int
		for row := first; row < min(first+step, *keys); row++ {
			rows = append(rows, row)
		}
		switch err := p.get(rows); {
		case err == nil:
			first += step
		case errors.Is(err, errRefused) && refusals < 100:
			refusals++
		default:
			return err
		}
	}
	return ctx.Err()
}

// pipeline is a RESP connection that sends GETs in batches.
type pipeline struct {
	net.Conn
	replies  *bufio.Reader
	right    func(answer []byte, row int) bool
	out, row []byte
}

var errRefused = errors.New("a read was refused")

func dial(addr string, right func([]byte, int) bool) (*pipeline, error) {
	conn, err := net.Dial("tcp", addr)
	return &pipeline{Conn: conn, replies: bufio.NewReaderSize(conn, 64<<10), right: right, row: make([]byte, 4096)}, err
}

func (p *pipeline) get(rows []int) (refusal error) {
	p.out = p.out[:0]
	for _, row := range rows {
		p.out = append(appendKey(append(p.out, "*2\r\n$3\r\nGET\r\n$19\r\n"...), row), "\r\n"...)
	}
	if _, err := p.Write(p.out); err != nil {
		return err
	}
	for _, row := range rows {
		head, err := p.replies.ReadSlice('\n')
		if err != nil {
			return err
		}
		if strings.HasPrefix(string(head), "-TRYAGAIN") {
			refusal = fmt.Errorf("%w: %s", errRefused, head)
			continue
		}
		size, err := strconv.Atoi(string(head[1 : len(head)-2]))
		if err != nil || size < 0 || size+2 > len(p.row) {
			return fmt.Errorf("row %d: got %q", row, head)
		}
		if _, err := io.ReadFull(p.replies, p.row[:size+2]); err != nil || !p.right(p.row[:size], row) {
			return errors.Join(fmt.Errorf("row %d: got %.60q", row, p.row), err)
		}
	}
	return refusal
}
