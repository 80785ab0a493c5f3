//go:build linux && (amd64 || arm64)

package main

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// The floor is the least program that we know for a shape: separate processes on loopback, which move
// and check every row, and have no proofs, misses, tokens or eviction.

const (
	changeFlag = 1 << 63 // set in a change's first word; a request is a bare key
	waitStep   = 10 * time.Microsecond
	waitSteps  = 2000
	warmUp     = time.Second
)

var stdin = bufio.NewReader(os.Stdin)

// holders names a key's two nodes under the slots layout.
func holders(key uint64) (int, int) {
	h := mix(key + 1)
	first := int(h % uint64(*nodes))
	return first, (first + 1 + int(h>>20)%max(*nodes-1, 1)) % *nodes
}

func mappingPath(parent, node int) string {
	return fmt.Sprintf("/dev/shm/roofline-%d-%d", parent, node)
}

func mapShared(node, protection int) []byte {
	fd := must(syscall.Open(mappingPath(os.Getppid(), node), syscall.O_RDWR|syscall.O_CREAT, 0o600))
	must(0, syscall.Ftruncate(fd, int64(tableSize(*keys))))
	return must(syscall.Mmap(fd, 0, tableSize(*keys), protection, syscall.MAP_SHARED|syscall.MAP_POPULATE))
}

func runNode(self int) {
	mem := allocate(tableSize(*keys), syscall.MADV_HUGEPAGE)
	if *layout == "mapped" {
		mem = mapShared(self, syscall.PROT_READ|syscall.PROT_WRITE)
	}
	t := newTable(mem, *keys)
	for key := range uint64(*keys) {
		if a, b := holders(key); *layout != "slots" || a == self || b == self {
			t.insert(key)
		}
	}
	listener, port := listen()
	epoll := must(syscall.EpollCreate1(0))
	watch(epoll, listener)
	fmt.Println(port)
	events, held, tick := make([]syscall.EpollEvent, 512), make([][]byte, 4096), newTicker(*nodeTick)
	var out []byte
	var batch []uint64
	for timeout := -1; ; {
		if *nodeTick > 0 {
			tick.sleep()
			timeout = 0
		}
		for _, event := range ready(epoll, events, timeout) {
			fd := int(event.Fd)
			if fd == listener {
				watch(epoll, accept(listener))
				continue
			}
			in := receive(fd, held[fd])
			size, keyAt := 8, 0
			if len(in) >= 8 && le.Uint64(in) == changeFlag {
				size, keyAt = rowBytes, 8
			}
			rest := in
			for out = out[:0]; len(rest) >= size; {
				batch = batch[:0]
				for at := 0; at+size <= len(rest) && len(batch) < 16; at += size {
					batch = append(batch, le.Uint64(rest[at+keyAt:]))
				}
				t.touch(batch)
				for _, key := range batch {
					if size == rowBytes {
						t.put(rest)
					} else {
						out = append(out, t.find(key)...)
					}
					rest = rest[size:]
				}
			}
			held[fd] = append(in[:0], rest...)
			send(fd, out)
		}
	}
}

func receive(fd int, held []byte) []byte {
	held = slices.Grow(held, 256<<10)
	n := read(fd, held[len(held):cap(held)])
	if n < 0 {
		os.Exit(0)
	}
	return held[:len(held)+n]
}

func readPorts() (ports []int) {
	for word := range strings.FieldsSeq(must(stdin.ReadString('\n'))) {
		ports = append(ports, must(strconv.Atoi(word)))
	}
	return ports
}

func runKeeper(int) {
	var links []int
	for _, port := range readPorts() {
		links = append(links, dial(port))
	}
	drawn, out, row := draws(1<<20, *keys, 0.7), make([][]byte, *nodes), make([]byte, rowBytes)
	le.PutUint64(row, changeFlag)
	fmt.Println("ready")
	for tick, began, sent := newTicker(*feedTick), time.Now(), 0; ; tick.sleep() {
		for due := int(time.Since(began).Seconds() * *changes / float64(*keepers)); sent < due; sent++ {
			key := drawn[sent%len(drawn)]
			stamp(row, key)
			a, b := holders(key)
			if *layout != "slots" {
				a, b = 0, 0
			}
			if out[a] = append(out[a], row...); b != a {
				out[b] = append(out[b], row...)
			}
		}
		for node, fd := range links {
			if *layout != "slots" {
				node = 0
			}
			send(fd, out[node])
		}
		for node := range out {
			out[node] = out[node][:0]
		}
	}
}

type request struct {
	key uint64
	due time.Duration
}

type link struct {
	fd       int
	out, in  []byte
	awaiting []request
}

// runApp reads single keys at Poisson times, and prints how many waited each number of steps.
func runApp(self int) {
	ports, home := readPorts(), self%*nodes
	links, epoll := make([]link, *nodes), must(syscall.EpollCreate1(0))
	byFD := map[int32]*link{}
	for node, port := range ports {
		if l := &links[node]; *layout == "slots" || *layout == "copies" && node == home {
			l.fd = dial(port)
			byFD[int32(l.fd)] = l
			watch(epoll, l.fd)
		}
	}
	var t *table
	if *layout == "mapped" {
		t = newTable(mapShared(home, syscall.PROT_READ), *keys)
	}
	end := *duration + 2*warmUp
	drawn, mine, events := draws(int(*rate*end.Seconds()*1.1)+1000, *keys, 0.9), make([]byte, rowBytes), make([]syscall.EpollEvent, 256)
	fmt.Println("ready")
	must(stdin.ReadString('\n'))

	var waits [waitSteps + 1]int
	var next time.Duration
	began, unanswered := time.Now(), 0
	answered := func(r request, now time.Duration) {
		if r.due >= warmUp && r.due < warmUp+*duration {
			waits[min((now-r.due)/waitStep, waitSteps)]++
		}
	}
	collect := func(timeoutMS int) {
		for _, event := range ready(epoll, events, timeoutMS) {
			l := byFD[event.Fd]
			l.in = receive(l.fd, l.in)
			count, now := len(l.in)/rowBytes, time.Since(began)
			for i, r := range l.awaiting[:count] {
				copy(mine, l.in[i*rowBytes:])
				check(mine, r.key)
				answered(r, now)
			}
			l.in, l.awaiting = slices.Delete(l.in, 0, count*rowBytes), slices.Delete(l.awaiting, 0, count)
			unanswered -= count
		}
	}
	for tick := newTicker(*appTick); time.Since(began) < end; tick.sleep() {
		if unanswered > 0 {
			collect(0)
		}
		for now := time.Since(began); next <= now; next += time.Duration(rand.ExpFloat64() / *rate * 1e9) {
			r, node := request{drawn[0], next}, home
			drawn = drawn[1:]
			switch *layout {
			case "slots":
				node, _ = holders(r.key)
				fallthrough
			case "copies":
				l := &links[node]
				l.out, l.awaiting = le.AppendUint64(l.out, r.key), append(l.awaiting, r)
				unanswered++
			case "mapped":
				t.get(r.key, mine)
				check(mine, r.key)
				answered(r, time.Since(began))
			default:
				answered(r, now)
			}
		}
		for node := range links {
			send(links[node].fd, links[node].out)
			links[node].out = links[node].out[:0]
		}
		for *eager && unanswered > 0 {
			collect(-1)
		}
	}
	for unanswered > 0 {
		collect(-1)
	}
	fmt.Println(strings.Trim(fmt.Sprint(waits), "[]"))
	_, _ = stdin.ReadString('\n') // The parent measures until it kills this process.
}
