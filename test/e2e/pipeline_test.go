package e2e

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// respReply is the strings in a reply, or why there are none.
type respReply struct {
	values []string
	err    error
}

// pipelined sends commands together, on a connection of their own, and returns a reply for each.
func pipelined(addr string, commands [][]string) []respReply {
	replies := make([]respReply, len(commands))
	conn, err := net.Dial("tcp", addr)
	if err != nil {
		for i := range replies {
			replies[i].err = err
		}
		return replies
	}
	defer conn.Close()
	var request []byte
	for _, args := range commands {
		request = fmt.Appendf(request, "*%d\r\n", len(args))
		for _, arg := range args {
			request = fmt.Appendf(request, "$%d\r\n%s\r\n", len(arg), arg)
		}
	}
	_ = conn.SetDeadline(time.Now().Add(patience))
	go func() { _, _ = conn.Write(request) }() // a failure shows in the replies
	in := bufio.NewReader(conn)
	for i := range replies {
		replies[i].values, replies[i].err = readReply(in)
	}
	return replies
}

func readReply(in *bufio.Reader) (values []string, err error) {
	for missing := 1; missing > 0; missing-- {
		line, err := in.ReadString('\n')
		if err != nil {
			return nil, err
		}
		text := strings.TrimSpace(line[1:])
		size, _ := strconv.Atoi(text)
		switch {
		case line[0] == '-':
			return nil, redisError(text)
		case line[0] == '*':
			missing += size
		case line[0] == ':':
			values = append(values, text)
		case size < 0:
			values = append(values, absent)
		default:
			value := make([]byte, size+len("\r\n"))
			if _, err := io.ReadFull(in, value); err != nil {
				return nil, err
			}
			values = append(values, string(value[:size]))
		}
	}
	return values, nil
}

// A stock client's replies are ordered. The test logs what that costs, since the machine decides too much of it for a limit.
func TestAPipelineReadsAHealthyShardBehindOneWithNoProof(t *testing.T) {
	t.Parallel()
	l := solo
	l.nodes, l.shards, l.settings, l.schema = 1, 2, "routing: {by: modulo}", emptyTrips
	c := prepare(t, l)
	c.program = plain.Path(t)
	c.shards[0].exec(firstRow)
	c.start(l.nodes)
	c.warm("trips:0", "trips:1")
	c.shards[1].Primary().Kill()
	time.Sleep(bound)
	eventually(t, func() error {
		_, err := call(c.nodes[0].addr, "GET", "trips:1")
		return complain(isReply(err, "TRYAGAIN"), "the dead shard gave %v", err)
	})
	var took []time.Duration
	answered := 0
	for range 500 {
		began := time.Now()
		replies := pipelined(c.nodes[0].addr, [][]string{{"GET", "trips:1"}, {"GET", "trips:0"}})
		if took = append(took, time.Since(began)); replies[0].err == nil {
			t.Fatalf("the dead shard gave %q", replies[0].values)
		}
		if slices.Equal(replies[1].values, []string{tripRow(0, 0)}) {
			answered++
		}
	}
	if answered < len(took)/2 {
		t.Errorf("the healthy shard answered %d of %d", answered, len(took))
	}
	slices.Sort(took)
	t.Logf("%d answered; a connection and both replies took %v at p50, and %v at p99", answered, took[len(took)/2], took[len(took)*99/100])
}
