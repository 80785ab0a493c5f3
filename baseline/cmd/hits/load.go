//go:build linux && (amd64 || arm64)

package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/freshet/freshet/internal/reactor"
)

// spinner reads a socket without ever sleeping, so the generator adds no wake-up of its own to any figure.
type spinner struct {
	fd int
	// idle is called while there is nothing to read.
	idle func()
}

func (s *spinner) Read(into []byte) (int, error) {
	for {
		switch n, errno := reactor.Receive(s.fd, into); {
		case errno == unix.EAGAIN || errno == unix.EINTR:
			s.idle()
		case errno != 0:
			return 0, errno
		case n == 0:
			return 0, io.EOF
		default:
			return n, nil
		}
	}
}

func sendAll(fd int, data []byte) error {
	for len(data) > 0 {
		n, errno := reactor.Send(fd, data)
		if errno != 0 && errno != unix.EAGAIN && errno != unix.EINTR {
			return errno
		}
		data = data[n:]
	}
	return nil
}

// client is one connection, which asks for the drawn rows in order and checks each.
type client struct {
	protocol
	spinner
	replies *bufio.Reader
	tokens  [2][]byte
	out     []byte
	ids     []rowID
	// asked and answered are places in ids.
	asked, answered int
}

func connect(s *server, ids []rowID, idle func()) *client {
	at := rand.IntN(len(ids))
	c := &client{protocol: protocols[s.protocol], tokens: s.tokens, ids: ids, asked: at, answered: at}
	c.spinner = spinner{must(reactor.Steal(must(net.Dial("tcp", s.addr)))), func() {}}
	c.replies = bufio.NewReaderSize(&c.spinner, 64<<10)
	if c.greeting != nil {
		check(sendAll(c.fd, c.greeting))
		must(c.replies.ReadSlice('\n'))
	}
	c.idle = idle
	return c
}

func (c *client) close() { _ = unix.Close(c.fd) }

func (c *client) ask(batch int) {
	if c.out = c.out[:0]; c.open != nil {
		c.out = c.open(c.out, batch)
	}
	key := make([]byte, 0, 32)
	for range batch {
		c.out = c.get(c.out, c.ids[c.asked%len(c.ids)].appendKey(key), c.tokens[c.asked%2])
		c.asked++
	}
	check(sendAll(c.fd, c.out))
}

func (c *client) await(batch int) {
	for range batch {
		id := c.ids[c.answered%len(c.ids)]
		if row := c.row(c.replies); !id.owns(row) {
			check(fmt.Errorf("asked for row %d, and got %.200q", id, row))
		}
		if c.answered++; c.rest != nil {
			c.rest(c.replies)
		}
	}
	if c.last != nil {
		c.last(c.replies)
	}
}

// result is what one turn of a server came to.
type result struct {
	// cost is the server's CPU time for a hit, and rate its hits a second.
	cost time.Duration
	rate float64
	// wakeUps is how often a second one of its threads was put on a processor.
	wakeUps float64
	// p50 and p99 are of a batch, from when it was due.
	p50, p99 time.Duration
}

// measure times a server while some generator adds to hits. A fifth as long again goes before, uncounted.
func measure(s *server, length time.Duration, hits *atomic.Int64) result {
	time.Sleep(length / 5)
	began, used, before := time.Now(), usageOf(s.pid), hits.Load()
	time.Sleep(length)
	seconds, now, count := time.Since(began).Seconds(), usageOf(s.pid), hits.Load()-before
	if count == 0 {
		check(errors.New(s.name + " answered nothing"))
	}
	return result{cost: (now.cpu - used.cpu) / time.Duration(count), rate: float64(count) / seconds, wakeUps: float64(now.turns-used.turns) / seconds}
}

// saturate keeps one batch in flight on each of a dozen connections for each thread.
func saturate(s *server, ids []rowID, batch, threads int, length time.Duration) result {
	var hits atomic.Int64
	var ended atomic.Bool
	var running sync.WaitGroup
	for range threads {
		running.Go(func() {
			var clients [12]*client
			for i := range clients {
				clients[i] = connect(s, ids, func() {})
				defer clients[i].close()
				clients[i].ask(batch)
			}
			// Connections whose replies have come go first, since one may belong to a slower thread of the server.
			polls := make([]unix.PollFd, len(clients))
			for i, c := range clients {
				polls[i] = unix.PollFd{Fd: int32(c.fd), Events: unix.POLLIN}
			}
			for !ended.Load() {
				_, _ = unix.Poll(polls, 0)
				for i, c := range clients {
					if polls[i].Revents != 0 {
						c.await(batch)
						c.ask(batch)
						hits.Add(int64(batch))
					}
				}
			}
		})
	}
	defer running.Wait()
	defer ended.Store(true)
	return measure(s, length, &hits)
}

// pace sends batches at random times from one thread, over eight connections, whether or not the last have been answered.
func pace(s *server, ids []rowID, batch, rate int, length time.Duration) result {
	type flight struct {
		*client
		due time.Time
	}
	const mostFlights = 1024 // More would fill the sockets of a server that has paused.
	var (
		clients [8]*client
		flights []flight
		waits   []time.Duration
		next    time.Time
		hits    atomic.Int64
		ended   atomic.Bool
		running sync.WaitGroup
	)
	askIfDue := func() {
		if len(flights) < mostFlights && !time.Now().Before(next) {
			c := clients[rand.IntN(len(clients))]
			c.ask(batch)
			flights = append(flights, flight{c, next})
			next = next.Add(time.Duration(rand.ExpFloat64() * float64(batch) / float64(rate) * float64(time.Second)))
		}
	}
	for i := range clients {
		clients[i] = connect(s, ids, askIfDue)
		defer clients[i].close()
	}
	next = time.Now()
	running.Go(func() {
		for !ended.Load() {
			if askIfDue(); len(flights) > 0 {
				flights[0].await(batch)
				waits, flights = append(waits, time.Since(flights[0].due)), flights[1:]
				hits.Add(int64(batch))
			}
		}
	})
	r := measure(s, length, &hits)
	ended.Store(true)
	running.Wait()
	waits = waits[len(waits)/6:]
	slices.Sort(waits)
	r.p50, r.p99 = waits[len(waits)/2], waits[len(waits)*99/100]
	return r
}

// usage is what the scheduler has given a process's threads.
type usage struct {
	cpu   time.Duration
	turns int
}

func usageOf(pid int) (total usage) {
	for _, path := range must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))) {
		var ran, queued time.Duration
		var turns int
		must(fmt.Sscan(string(must(os.ReadFile(path))), &ran, &queued, &turns))
		total.cpu, total.turns = total.cpu+ran, total.turns+turns
	}
	return total
}
