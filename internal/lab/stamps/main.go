// Command stamps joins the files of package stamp, and prints where reads spent their microseconds.
package main

import (
	"cmp"
	"fmt"
	"github.com/freshet/freshet/internal/model/clock"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"syscall"
	"unsafe"

	"github.com/freshet/freshet/internal/model/stamp"
)

type read struct {
	total, due int64
	kind       string
	parts      [10]int64
}

func at(v []int64, p float64) int64 {
	if len(v) == 0 {
		return 0
	}
	if !slices.IsSorted(v) {
		slices.Sort(v)
	}
	return v[int(float64(len(v)-1)*p)] / 1000
}

func main() {
	files, _ := filepath.Glob(os.Args[1] + "/*")
	index := map[[2]uint32][]int64{}
	var done []stamp.Event
	var all [][]stamp.Event
	for _, name := range files {
		f, _ := os.Open(name)
		b, _ := syscall.Mmap(int(f.Fd()), 0, 320<<20, syscall.PROT_READ, syscall.MAP_SHARED)
		es := unsafe.Slice((*stamp.Event)(unsafe.Pointer(&b[0])), len(b)/32)
		es = es[:sort.Search(len(es), func(i int) bool { return es[i].Kind == 0 })]
		all = append(all, es)
		for _, e := range es {
			if k := [2]uint32{uint32(e.Kind), e.Key}; e.Kind == stamp.Done {
				done = append(done, e)
			} else if e.Kind < stamp.Round {
				index[k] = append(index[k], e.At)
			}
		}
	}
	for _, v := range index {
		slices.Sort(v)
	}
	var reads []read
	var totals []int64
	for _, e := range done {
		r, t := read{total: e.A, due: e.At - e.A, kind: "hit"}, e.At-e.B
		r.parts[0] = e.A - e.B
		last := t
		for i, kind := range []uint32{stamp.Admit, stamp.Try, stamp.Wanted, stamp.Grant, stamp.Query, stamp.Reply, stamp.Publish, stamp.Answer} {
			v := index[[2]uint32{kind, e.Key}]
			if j, _ := slices.BinarySearch(v, last); j < len(v) && v[j] <= e.At {
				r.parts[i+1], last = v[j]-last, v[j]
				if kind == stamp.Reply {
					r.kind = "miss"
				} else if kind == stamp.Answer && r.kind == "hit" {
					r.kind = "feed"
				}
			}
		}
		if r.parts[9] = e.At - last; e.Class == 1 {
			r.kind = "own"
		}
		reads, totals = append(reads, r), append(totals, r.total)
	}
	p99 := at(totals, .99) * 1000
	from, to := done[0].At, done[len(done)-1].At
	if n := int64(len(stamp.Variants)); n > 1 {
		fmt.Println("variant: all p50/p99 medianTurnP99, hit, miss, own")
		for i, name := range stamp.Variants {
			v, turns := map[string][]int64{}, map[int64][]int64{}
			for _, r := range reads {
				if r.due/stamp.Turn%n == int64(i) && r.due%stamp.Turn > 20e6 {
					v[""], v[r.kind] = append(v[""], r.total), append(v[r.kind], r.total)
					turns[r.due/stamp.Turn] = append(turns[r.due/stamp.Turn], r.total)
				}
			}
			var each []int64
			for _, t := range turns {
				each = append(each, at(t, .99)*1000)
			}
			fmt.Printf("%s %d/%d %d", name, at(v[""], .5), at(v[""], .99), at(each, .5))
			for _, k := range []string{"hit", "miss", "own"} {
				fmt.Printf(" %d/%d", at(v[k], .5), at(v[k], .99))
			}
			var cpu [2][2]int64
			var count int64
			for _, es := range all {
				for _, e := range es {
					if e.Kind == stamp.Threads && e.At > from && e.At < to && (e.At/stamp.Turn-1)%n == int64(i) {
						cpu[e.Class][0] += e.A
						cpu[e.Class][1] += e.B
						count += int64(e.Class)
					}
				}
			}
			for _, c := range cpu {
				fmt.Printf(" %d+%d", c[0]*100/max(count, 1)/stamp.Turn, c[1]*100/max(count, 1)/stamp.Turn)
			}
			fmt.Println()
		}
	}
	fmt.Println("[late gather toNode toKeeper permit queue db release answer toClient] all, slowest")
	for _, kind := range []string{"hit", "miss", "feed", "own"} {
		var v []int64
		var sum, slow [10]int64
		var n int64
		for _, r := range reads {
			if r.kind != kind {
				continue
			}
			if v = append(v, r.total); r.total > p99 {
				n++
			}
			for i, p := range r.parts {
				if sum[i] += p; r.total > p99 {
					slow[i] += p
				}
			}
		}
		for i := range sum {
			sum[i], slow[i] = sum[i]/int64(max(1, len(v)))/1000, slow[i]/max(1, n)/1000
		}
		fmt.Printf("%s %.2f%% %d/%d %v tail%d%% %v\n", kind, 100*float64(len(v))/float64(len(reads)), at(v, .5), at(v, .99), sum, n*10000/int64(len(reads)), slow)
	}
	for class, name := range []string{"node", "client", "rig"} {
		var ends []int64
		for _, es := range all {
			for _, e := range es {
				if e.Kind == stamp.Collected && int(e.Class) == class && e.A > from && e.A < to {
					ends = append(ends, e.A)
				}
			}
		}
		var near, slow int
		for _, r := range reads {
			if slices.ContainsFunc(ends, func(end int64) bool { return r.due > end-[]int64{10e6, 25e6, 10e6}[class] && r.due < end+5e6 }) {
				if near++; r.total > p99 {
					slow++
				}
			}
		}
		fmt.Printf("gc %s n=%d reads %.1f%% tail %d%%; ", name, len(ends), 100*float64(near)/float64(len(reads)), slow*10000/len(reads))
	}
	var phases [20]int
	offset := int64(clock.Now()) - stamp.Now()
	for _, r := range reads {
		if r.total > p99 {
			phases[(r.due+offset+2e6)%100e6/5e6]++
		}
	}
	for i := range phases {
		phases[i] = phases[i] * 10000 / len(reads)
	}
	fmt.Println("phase", phases)
	seconds, bins := make([][]int64, (to-from)/1e9+2), map[int64]int{}
	for _, r := range reads {
		s := max(0, r.due-from) / 1e9
		if seconds[s] = append(seconds[s], r.total); r.total > p99 {
			bins[(r.due-from)/50e6]++
		}
	}
	fmt.Print("p99/s")
	for _, v := range seconds {
		fmt.Print(" ", at(v, .99)/100)
	}
	var worst []int64
	for b := range bins {
		worst = append(worst, b)
	}
	slices.SortFunc(worst, func(a, b int64) int { return cmp.Compare(bins[b], bins[a]) })
	fmt.Print("; worst 50ms")
	for _, b := range worst[:min(5, len(worst))] {
		fmt.Printf(" %d:%d%%", b*50, bins[b]*10000/len(reads))
	}
	fmt.Println("\nspans n,ms,p50/p99/max")
	spans := map[uint16][]int64{}
	show := func(name string, v []int64) {
		var sum int64
		for _, d := range v {
			sum += d
		}
		if len(v) > 0 {
			fmt.Printf("%s %d,%d,%d/%d/%d; ", name, len(v), sum/1e6, at(v, .5), at(v, .99), at(v, 1))
		}
	}
	for _, es := range all {
		var rounds []int64
		for _, e := range es {
			if e.At < from || e.At > to {
				continue
			} else if e.Kind == stamp.Round {
				rounds = append(rounds, e.A)
			} else if e.Kind == stamp.Span {
				spans[e.Class] = append(spans[e.Class], e.A)
			}
		}
		show("loop", rounds)
	}
	for c := range uint16(128) {
		show(string(rune(c)), spans[c])
	}
	fmt.Println()
}
