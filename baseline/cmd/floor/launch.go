//go:build linux && (amd64 || arm64)

package main

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

type child struct {
	*exec.Cmd
	in  io.Writer
	out *bufio.Reader
}

// start runs count copies of this program in a role, and returns them with the first line that each prints.
func start(role string, count int, ports []string) (children []child, greetings []string) {
	for i := range count {
		cmd := exec.Command(must(os.Executable()), slices.Concat(os.Args[1:], []string{"-role", role, "-index", strconv.Itoa(i)})...)
		cmd.Stderr, cmd.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		c := child{cmd, must(cmd.StdinPipe()), bufio.NewReader(must(cmd.StdoutPipe()))}
		must(0, cmd.Start())
		fmt.Fprintln(c.in, strings.Join(ports, " "))
		children = append(children, c)
	}
	for _, c := range children {
		greetings = append(greetings, strings.TrimSpace(must(c.out.ReadString('\n'))))
	}
	return children, greetings
}

// busy is the CPU time of the children's working threads. The Go runtime's monitor is no part of the floor.
func busy(children []child) (seconds float64) {
	for _, c := range children {
		var ns float64
		must(fmt.Sscan(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/schedstat", c.Process.Pid)))), &ns))
		seconds += ns / 1e9
	}
	return seconds
}

type outcome struct {
	Reads float64 `json:"reads"`
	Tier  float64 `json:"tier"`
	Apps  float64 `json:"apps"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
}

func runFloor() (o outcome) {
	var tier []child
	var ports []string
	if *layout != "null" {
		tier, ports = start("node", *nodes, nil)
		feeders, _ := start("keeper", *keepers, ports)
		tier = append(tier, feeders...)
	}
	readers, _ := start("app", *apps, ports)
	defer func() {
		for _, c := range slices.Concat(readers, tier) {
			_, _ = c.Process.Kill(), c.Wait()
		}
	}()
	for node := range *nodes {
		os.Remove(mappingPath(os.Getpid(), node))
	}
	for _, c := range readers {
		fmt.Fprintln(c.in)
	}
	time.Sleep(warmUp)
	tierBefore, appsBefore, began := busy(tier), busy(readers), time.Now()
	time.Sleep(*duration)
	span := time.Since(began).Seconds()
	o.Tier, o.Apps = (busy(tier)-tierBefore)/span, (busy(readers)-appsBefore)/span

	var waits [waitSteps + 1]float64
	for _, c := range readers {
		for step := range waits {
			var count float64
			must(fmt.Fscan(c.out, &count))
			waits[step] += count
			o.Reads += count
		}
	}
	quantile := func(q float64) float64 {
		step := 0
		for seen := waits[0]; seen < q*o.Reads; seen += waits[step] {
			step++
		}
		return float64(step+1) * waitStep.Seconds() * 1000
	}
	o.P50, o.P99, o.Reads = quantile(0.5), quantile(0.99), o.Reads/duration.Seconds()
	return o
}
