//go:build linux && (amd64 || arm64)

// Command hits compares the hits of Freshet nodes with those of Valkey, memcached and a floor, in turns: their CPU time on one
// core, and their waits beside a feed. It reads rows of about 650 bytes with a Zipf skew, and checks every one.
package main

import (
	"cmp"
	"fmt"
	"log"
	"os"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/spf13/pflag"

	"github.com/freshet/freshet/internal/lab/sandbox/cpus"
	"github.com/freshet/freshet/internal/lab/sandbox/ports"
	"github.com/freshet/freshet/internal/lab/sandbox/proc"
)

var (
	programs = pflag.StringSlice("freshet", []string{"bin/freshet"}, "the Freshet programs to compare")
	peers    = pflag.StringSlice("peers", []string{"valkey", "memcached"}, "the peers, with the first of which all are compared")
	parts    = pflag.StringSlice("parts", []string{"cost", "tail"}, "cost: CPU time for a hit; tail: waits beside a feed")
	spoken   = pflag.StringSlice("protocols", []string{"get", "frames", "frames+token"}, "for the cost of Freshet's hits; also mget, get+token, get_many, get_snapshot and frames+span")
	batches  = pflag.IntSlice("batches", []int{1, 10, 32}, "reads in a batch, for the cost")
	rows     = pflag.Int("rows", 3_000_000, "rows, for the cost")
	cores    = pflag.Int("cores", 1, "the servers' processors, for the cost")
	rounds   = pflag.Int("rounds", 5, "turns of each server")
	turn     = pflag.Duration("turn", time.Second, "length of a turn, and a third of one beside the feed")
	floorAt  = pflag.String("serve-floor", "", "be the floor, at this address")
)

// The paced load is that of tramline.yaml's four shards, on one of four nodes that has tailCores.
const (
	pacedBatch, pacedRate = 10, 125_000
	tailRows              = 187_500
	tailNodes, tailCores  = 4, 4
)

func main() {
	pflag.Var(&ports.Allowed, "ports", "ports to use, such as 7600-7999; the nodes take up to 200 above them")
	pflag.Parse()
	log.SetFlags(log.Ltime)
	if *floorAt != "" {
		serveFloor(*floorAt, *rows)
	}
	for _, name := range *spoken {
		if _, known := protocols[name]; !known || name == "meta" {
			log.Fatalf("Freshet speaks no protocol %q", name)
		}
	}
	for _, name := range *peers {
		if name != "valkey" && name != "memcached" {
			log.Fatalf("the peers are valkey and memcached, not %q", name)
		}
	}
	if len(*peers) == 0 || *rows < 2*shards || *rounds < 1 || *cores < 1 || slices.Min(*batches) < 1 {
		log.Fatalf("there must be a peer, a round, a core, a read in each batch, and %d rows", 2*shards)
	}
	for _, part := range *parts {
		switch part {
		case "cost":
			withServers(*rows, *cores, 1, compareCosts)
		case "tail":
			withServers(tailRows, tailCores, tailNodes, compareTails)
		default:
			log.Fatalf("the parts are cost and tail, not %q", part)
		}
	}
}

// withServers starts the peers, the Freshet programs and the floor on the last few processors. The generator has the others.
func withServers(rows, cores, nodes int, compare func(servers []*server, ids []rowID, threads int)) {
	mine := must(cpus.Mine())
	if len(mine) < cores+4 {
		log.Fatalf("this needs %d processors, and has %d", cores+4, len(mine))
	}
	dir, remove, err := proc.TempDir("", "hits")
	check(err)
	defer func() { check(remove()) }()
	check(os.Chmod(dir, 0o755)) //nolint:gosec // PostgreSQL may run as another user
	s := &site{dir: dir, rows: rows, cpus: mine[len(mine)-cores:]}
	defer s.claims.Release()
	confineSelf(mine[:len(mine)-cores])
	defer confineSelf(mine)

	log.Printf("loading %d rows", rows)
	servers, stops := make([]*server, len(*peers)+len(*programs)+1), make([]func(), len(*peers)+len(*programs)+1)
	var starting sync.WaitGroup
	for i := range servers {
		starting.Go(func() {
			switch {
			case i < len(*peers):
				servers[i], stops[i] = s.startPeer((*peers)[i])
			case i < len(servers)-1:
				servers[i], stops[i] = s.startFreshet((*programs)[i-len(*peers)], nodes)
			default:
				servers[i], stops[i] = s.startFloor()
			}
		})
	}
	ids := draws(rows)
	starting.Wait()
	log.Print("measuring")
	compare(servers, ids, min(4*cores, len(mine)-cores-1))
	for _, stop := range stops {
		stop()
	}
}

func compareCosts(servers []*server, ids []rowID, threads int) {
	var ways []*server
	for _, s := range servers {
		if s.cluster == nil {
			ways = append(ways, s)
			continue
		}
		for _, name := range *spoken {
			way := *s
			way.protocol = name
			ways = append(ways, &way)
		}
	}
	for _, batch := range *batches {
		results := inTurns(ways, func(s *server) result { return saturate(s, ids, batch, threads, *turn) })
		report(fmt.Sprintf("Saturated, in batches of %d", batch), ways, results, costColumn, rateColumn)
	}
	results := inTurns(ways, func(s *server) result { return pace(s, ids, pacedBatch, pacedRate, *turn) })
	report(fmt.Sprintf("%d a second, in batches of %d", pacedRate, pacedBatch), ways, results, costColumn, wakeColumn, p50Column, p99Column)
}

func compareTails(servers []*server, ids []rowID, _ int) {
	results := inTurns(servers, func(s *server) result {
		if s.cluster != nil {
			defer s.cluster.feed()()
		}
		return pace(s, ids, pacedBatch, pacedRate, 3**turn)
	})
	report("The same rate, and Freshet beside its feed", servers, results, costColumn, wakeColumn, p50Column, p99Column)
	results = inTurns(servers, func(s *server) result { return pace(s, ids, 1, 100, 3**turn) })
	report("Lone reads, 100 a second", servers, results, p50Column)
}

func inTurns(servers []*server, run func(*server) result) [][]result {
	results := make([][]result, len(servers))
	for range *rounds {
		for i, s := range servers {
			results[i] = append(results[i], run(s))
		}
	}
	return results
}

// column is one figure of a result.
type column struct {
	title string
	of    func(result) float64
}

func microseconds(d time.Duration) float64 { return float64(d) / float64(time.Microsecond) }

var (
	costColumn = column{"CPU µs a hit", func(r result) float64 { return microseconds(r.cost) }}
	rateColumn = column{"million a second", func(r result) float64 { return r.rate / 1e6 }}
	wakeColumn = column{"wake-ups a second", func(r result) float64 { return r.wakeUps }}
	p50Column  = column{"p50 µs", func(r result) float64 { return microseconds(r.p50) }}
	p99Column  = column{"p99 µs", func(r result) float64 { return microseconds(r.p99) }}
)

// report prints each figure's median and range, and the median's ratio to that of the first server.
func report(title string, servers []*server, results [][]result, columns ...column) {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "\n", title)
	for _, c := range columns {
		fmt.Fprintf(table, "\t%s\tover %s", c.title, servers[0].name)
	}
	first := make([]float64, len(columns))
	for i, s := range servers {
		fmt.Fprintf(table, "\n%s, %s", s.name, s.protocol)
		for j, c := range columns {
			var figures []float64
			for _, r := range results[i] {
				figures = append(figures, c.of(r))
			}
			slices.Sort(figures)
			median := figures[len(figures)/2]
			first[j] = cmp.Or(first[j], median)
			digits := 2
			if first[j] >= 20 {
				digits = 0
			}
			fmt.Fprintf(table, "\t%.*f (%.*f to %.*f)\t%.2f", digits, median, digits, figures[0], digits, figures[len(figures)-1], median/first[j])
		}
	}
	fmt.Fprintln(table)
	check(table.Flush())
}

// check ends the program at any error. Package proc then ends its servers.
func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
