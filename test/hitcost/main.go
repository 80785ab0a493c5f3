// Command hitcost measures the CPU time that a server on this Linux machine spends on each hit.
//
// It reads the keys trips:1 to trips:N with a Zipf skew, and checks that each reply is the row
// asked for. The script beside it compares a Freshet node with Valkey and memcached.
package main

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"time"
)

var (
	addr     = flag.String("addr", "127.0.0.1:7400", "the server's address")
	pid      = flag.Int("pid", 0, "the server's process id")
	speak    = flag.String("protocol", "resp", "resp, mget, fcall, frames or memcached")
	ca       = flag.String("ca", "", "connect with TLS, and trust the certificate in this file")
	keys     = flag.Int("keys", 1_000_000, "how many keys there are")
	body     = flag.Int("body", 350, "bytes in a row's body, beside about 50 of other columns")
	conns    = flag.Int("conns", 32, "connections")
	depth    = flag.Int("depth", 1, "reads in each batch")
	rate     = flag.Int("rate", 0, "reads a second in all; 0 is as fast as replies come")
	duration = flag.Duration("for", 2*time.Second, "how long to measure")
	load     = flag.Bool("load", false, "store the rows in Valkey or memcached, and exit")
	warm     = flag.Bool("warm", false, "read every key once, and exit")
)

func main() {
	flag.Parse()
	p, known := protocols[*speak]
	if !known {
		log.Fatalf("unknown protocol %q", *speak)
	}
	if *load {
		store(p)
		return
	}
	if *warm {
		readAll(p)
		return
	}
	ids := zipf(1 << 22)
	var hits atomic.Int64
	for i := range *conns {
		go read(p, ids, i*len(ids) / *conns, &hits)
	}
	time.Sleep(*duration / 4)
	cpuBefore, wakesBefore := usage()
	hitsBefore := hits.Load()
	time.Sleep(*duration)
	cpu, wakes := usage()
	count := float64(hits.Load() - hitsBefore)
	fmt.Printf("%.3f us/hit %.0f hits/s %.2f wake-ups/batch\n", float64(cpu-cpuBefore)/1000/count,
		count/duration.Seconds(), float64(wakes-wakesBefore)/count*float64(*depth))
}

// zipf draws ids with exponent 0.99, and scatters the hot ones over the key space.
func zipf(draws int) []int {
	random := rand.New(rand.NewPCG(1, 2))
	weights, total := make([]float64, *keys), 0.0
	for rank := range weights {
		total += math.Pow(float64(rank+1), -0.99)
		weights[rank] = total
	}
	order, ids := random.Perm(*keys), make([]int, draws)
	for i := range ids {
		rank, _ := slices.BinarySearch(weights, random.Float64()*total)
		ids[i] = order[rank] + 1
	}
	return ids
}

func dial(p protocol) (net.Conn, *bufio.Reader) {
	conn := must(net.Dial("tcp", *addr))
	if *ca != "" {
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM(must(os.ReadFile(*ca)))
		conn = tls.Client(conn, &tls.Config{RootCAs: roots, ServerName: "127.0.0.1"})
	}
	replies := bufio.NewReaderSize(conn, 64<<10+*body)
	if p.greeting != nil {
		must(conn.Write(p.greeting))
		must(replies.ReadSlice('\n'))
	}
	return conn, replies
}

func read(p protocol, ids []int, at int, hits *atomic.Int64) {
	conn, replies := dial(p)
	var batch, key, want []byte
	for next := time.Now(); ; at += *depth {
		if *rate > 0 {
			next = next.Add(time.Duration(rand.ExpFloat64() * float64(*conns**depth) / float64(*rate) * float64(time.Second)))
			time.Sleep(time.Until(next))
		}
		batch = batch[:0]
		if p.open != nil {
			batch = p.open(batch, *depth)
		}
		for i := range *depth {
			key = strconv.AppendInt(append(key[:0], "trips:"...), int64(ids[(at+i)%len(ids)]), 10)
			batch = p.get(batch, key)
		}
		must(conn.Write(batch))
		for i := range *depth {
			want = append(strconv.AppendInt(append(want[:0], `{"id":`...), int64(ids[(at+i)%len(ids)]), 10), ',')
			if row := p.row(replies); !bytes.HasPrefix(row, want) {
				log.Fatalf("got %.60q, want %s...", row, want)
			}
		}
		hits.Add(int64(*depth))
	}
}

func readAll(p protocol) {
	conn, replies := dial(p)
	for first := 1; first <= *keys; first += *depth {
		var batch []byte
		count := min(*depth, *keys-first+1)
		for i := range count {
			batch = p.get(batch, fmt.Append(nil, "trips:", first+i))
		}
		must(conn.Write(batch))
		for range count {
			p.row(replies)
		}
	}
}

// store writes the rows that the script inserts for Freshet.
func store(p protocol) {
	conn, replies := dial(p)
	text, count := bytes.Repeat([]byte("x"), *body), max(1, 8000/(*body+100))
	for first := 1; first <= *keys; first += count {
		var batch []byte
		last := min(first+count-1, *keys)
		for id := first; id <= last; id++ {
			row := fmt.Sprintf(`{"id":%d,"status":"active","body":"%s","rev":1}`, id, text)
			batch = fmt.Appendf(batch, p.set, id, len(row), row, len(strconv.Itoa(id))+len("trips:"))
		}
		must(0, conn.SetDeadline(time.Now().Add(10*time.Second)))
		must(conn.Write(batch))
		for range last - first + 1 {
			must(replies.ReadSlice('\n'))
		}
	}
}

// usage sums, over the server's threads, nanoseconds on a processor and times put on one.
func usage() (cpu, wakes int64) {
	for _, path := range must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", *pid))) {
		var ran, queued, turns int64
		must(fmt.Sscan(string(must(os.ReadFile(path))), &ran, &queued, &turns))
		cpu, wakes = cpu+ran, wakes+turns
	}
	return cpu, wakes
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
