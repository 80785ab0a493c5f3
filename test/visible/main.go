// Command visible measures how long after its acknowledgement a commit shows on both of its key's
// holders, in a running sandbox whose trips it overwrites.
//
// Each writer updates a row of its own, and then asks every node for it with plain GETs, which
// hurry nothing, until all that hold it return the new version.
package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/lab/bench/trips"
	"github.com/freshet/freshet/internal/lab/sandbox"
)

var (
	dir      = flag.String("dir", "", "the sandbox's directory")
	writers  = flag.Int("writers", 64, "concurrent writers")
	rate     = flag.Float64("rate", 2500, "commits a second in all, if the writers can keep up")
	duration = flag.Duration("for", 10*time.Second, "how long to measure")
)

// askEvery is the resolution of the result.
const askEvery = time.Millisecond

func main() {
	flag.Parse()
	info, err := sandbox.ReadInfo(*dir)
	must(err)
	var running sync.WaitGroup
	delays := make([][]time.Duration, *writers)
	for i := range delays {
		running.Go(func() { delays[i] = write(info, trips.ID(i)) })
	}
	running.Wait()
	all := slices.Concat(delays...)
	slices.Sort(all)
	fmt.Printf("%.0f commits/s: p50 %v, p99 %v, worst %v\n", float64(len(all))/duration.Seconds(), all[len(all)/2], all[len(all)*99/100], all[len(all)-1])
}

func write(info sandbox.Info, id trips.ID) (delays []time.Duration) {
	ctx := context.Background()
	dsn, err := info.PrimaryFor(int64(id))
	must(err)
	db, err := pgx.Connect(ctx, dsn)
	must(err)
	defer db.Close(ctx)
	var holders []holder
	for _, n := range info.Nodes {
		conn, err := net.Dial("tcp", n.Addr)
		must(err)
		defer conn.Close()
		if h := (holder{conn, bufio.NewReader(conn)}); !strings.HasPrefix(h.get(id), "-MOVED") {
			holders = append(holders, h)
		}
	}

	due := time.Now()
	for end := due.Add(*duration); time.Now().Before(end); {
		due = due.Add(time.Duration(rand.ExpFloat64() * float64(*writers) / *rate * float64(time.Second)))
		time.Sleep(time.Until(due))
		rev := time.Now().UnixNano()
		_, err := db.Exec(ctx, `INSERT INTO trips VALUES ($1, 'active', repeat('x', 400), $2)
			ON CONFLICT (id) DO UPDATE SET rev = $2`, int64(id), rev)
		must(err)
		acknowledged := time.Now()
		for _, h := range holders {
			for !strings.Contains(h.get(id), fmt.Sprint(rev)) {
				if time.Since(acknowledged) > 3*time.Second {
					log.Fatalf("%s never showed on %s", id.CacheKey(), h.RemoteAddr())
				}
				time.Sleep(askEvery)
			}
		}
		delays = append(delays, time.Since(acknowledged))
	}
	return delays
}

type holder struct {
	net.Conn
	replies *bufio.Reader
}

// get returns the last line of the reply, which is the row if there is one.
func (h holder) get(id trips.ID) string {
	_, err := fmt.Fprintf(h, "*2\r\n$3\r\nGET\r\n$%d\r\n%s\r\n", len(id.CacheKey()), id.CacheKey())
	must(err)
	line, err := h.replies.ReadString('\n')
	if err == nil && line[0] == '$' && line[1] != '-' {
		line, err = h.replies.ReadString('\n')
	}
	must(err)
	return line
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
