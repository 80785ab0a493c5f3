package e2e

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/token"
)

// function calls a function over RESP, retrying refusals.
func (c *tier) function(n *node, args ...string) (reply []string, err error) {
	c.Helper()
	eventually(c.T, func() error {
		reply, err = call(n.addr, append([]string{"FCALL_RO"}, args...)...)
		return complain(!isReply(err, "TRYAGAIN"), "%v", err)
	})
	return reply, err
}

func TestAStockClientReadsManyOfItsOwnWritesWithAShortToken(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{nodes: 3, watched: true})
	s := c.shards[0]
	var keys, want, tokens []string
	for id := range 100 {
		keys, want = append(keys, tripKey(id)), append(want, tripRow(id, 1))
	}
	c.warm(keys...)
	defer s.streams.Delay(time.Hour)()
	for id := range keys {
		tokens = append(tokens, c.tokenOf(s.Primary(), id, 1))
	}
	joined, err := c.function(c.nodes[0], append([]string{"join", "0"}, tokens...)...)
	check(t, err)
	session := joined[0]
	// A session that only commits outgrows the limit of one token.
	long := strings.Repeat(","+tokens[0], 2*token.MaxBytes/len(tokens[0])) + "," + tokens[1]
	both, err := token.Join(tokens[:2]...)
	check(t, err)
	if short, err := c.function(c.nodes[0], "join", "0", long); err != nil || short[0] != both {
		t.Errorf("a long session gave %.300q (%v), want %q", short, err, both)
	}
	for i, n := range slices.Concat(c.nodes, c.nodes) {
		reply, err := c.function(n, append([]string{[]string{"get_many", "get_many_strict"}[i/3], "0", session}, append(keys, "trips:-1")...)...)
		if err != nil || len(reply) != len(keys)+2 || !slices.Equal(reply[:len(keys)], want) {
			t.Fatalf("got %.300q (%v)", reply, err)
		}
		if session = reply[len(reply)-1]; len(session) > token.CompactBytes || i == 0 && session == "" {
			t.Fatalf("the next token is %q", session)
		}
	}
	for want, args := range map[string][]string{
		"usage":    {"get_many", "2", "trips:1", "trips:2", ""},
		"f1.":      {"get_many", "0", "nonsense", "trips:1"},
		"SHARD":    {"join", "0", session, "f1.0"},
		"in steps": append([]string{"join", "0"}, slices.Repeat([]string{strings.Repeat(",", 30_000)}, 9)...),
	} {
		if _, err := c.function(c.nodes[0], args...); !isReply(err, "ERR") || !strings.Contains(err.Error(), want) {
			t.Errorf("%.40q gave %v", args, err)
		}
	}
}

func TestGetManyReportsALossThroughAnyNode(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{nodes: 3})
	s := c.shards[0]
	restore := s.snapshot(s.Primary())
	c.start(3)
	s.exec(padding)
	loser := c.tokenOf(s.Primary(), 1, 1)
	restore()
	c.follows("trips:1", tripRow(1, 0))
	for i, n := range slices.Concat(c.nodes, c.nodes) {
		function := []string{"get_many", "get_snapshot"}[i/len(c.nodes)]
		_, err := c.function(n, function, "0", loser, "trips:2", "trips:1")
		if !isReply(err, "LOST") {
			t.Fatalf("got %v", err)
		}
		_, rest, _ := strings.Cut(err.Error(), "token=")
		next, _, _ := strings.Cut(rest, " ")
		if reply, err := c.function(n, function, "0", next, "trips:2", "trips:1"); err != nil || reply[1] != tripRow(1, 0) {
			t.Errorf("then got %q (%v)", reply, err)
		}
	}
}
