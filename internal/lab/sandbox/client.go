package sandbox

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/freshet/freshet/internal/model/keyspace"
)

// HottestNode returns the number of the holder of a key that has had the most requests. Each Go client chooses its own holder.
func (s *Sandbox) HottestNode(ctx context.Context, key string) (int, error) {
	hottest, err := s.NodeServing(ctx, key)
	if err != nil {
		return 0, err
	}
	most := 1000 // fewer may all be the sandbox's own
	for i, n := range s.allNodes() {
		if n.info().State != Running || n.clients.IsShut() {
			continue
		}
		info, _ := ask(ctx, n.addr, "INFO")
		_, rest, _ := strings.Cut(info.text, "total_commands_processed:")
		var requests int
		_, _ = fmt.Sscan(rest, &requests)
		if requests > most && holds(ctx, n.addr, key) {
			hottest, most = i, requests
		}
	}
	return hottest, nil
}

func holds(ctx context.Context, addr, key string) bool {
	_, err := ask(ctx, addr, "EXISTS", key)
	return err == nil || !strings.HasPrefix(err.Error(), "MOVED")
}

// NodeServing returns the number of the node that Redis Cluster clients ask first for a key.
func (s *Sandbox) NodeServing(ctx context.Context, key string) (int, error) {
	nodes := s.allNodes()
	slot := int(keyspace.SlotOf([]byte(key)))
	err := errors.New("no node is within reach")
	for _, n := range nodes {
		if n.info().State != Running || n.clients.IsShut() {
			continue
		}
		var slots reply
		if slots, err = ask(ctx, n.addr, "CLUSTER", "SLOTS"); err != nil {
			continue
		}
		// Each item is: first slot, last slot, then a [host, port, ...] for each holder.
		for _, r := range slots.items {
			if len(r.items) < 3 || slot < r.items[0].number() || slot > r.items[1].number() {
				continue
			}
			for _, holder := range r.items[2:] {
				i := slices.IndexFunc(nodes, func(n *node) bool {
					return len(holder.items) > 1 && n.addr == net.JoinHostPort(host, holder.items[1].text)
				})
				if i >= 0 && nodes[i].info().State != Down {
					return i, nil
				}
			}
		}
		err = errors.New("both of its holders are down")
	}
	return 0, fmt.Errorf("find the node that serves %s: %w", key, err)
}

// awaitReads waits until a key of every shard can be read. The keys are far from any in use.
func (s *Sandbox) awaitReads(ctx context.Context) error {
	if s.opts.Nodes == 0 {
		return nil
	} else if s.opts.Application != nil {
		return s.awaitTables(ctx)
	}
	deadline := time.Now().Add(readyPatience)
	for i := 0; i < len(s.shards); {
		key := fmt.Sprintf("%s:%d", Table, math.MaxInt64-int64(i))
		number, err := s.NodeServing(ctx, key)
		if err == nil {
			_, err = ask(ctx, s.allNodes()[number].addr, "GET", key)
		}
		if err == nil {
			i++
		} else if time.Now().After(deadline) {
			return fmt.Errorf("the nodes are ready, but GET %s fails: %w; see the logs in %s", key, err, s.opts.Dir)
		} else if err := sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
	return nil
}

// awaitRecords waits until etcd names every shard's primary. Reads can work sooner, but a failover before then needs an operator.
func (s *Sandbox) awaitRecords(ctx context.Context) error {
	if s.opts.Nodes == 0 {
		return nil
	}
	type shard struct{ Admission struct{ Named string } }
	for deadline := time.Now().Add(readyPatience); ; {
		var status struct{ Shards []shard }
		err := s.allNodes()[0].fetch(ctx, "/v1/status", &status)
		if unnamed := slices.Index(status.Shards, shard{}); err == nil && unnamed >= 0 {
			err = fmt.Errorf("no node has named the primary of shard %d; see the logs in %s", unnamed, s.opts.Dir)
		}
		if err == nil || time.Now().After(deadline) {
			return err
		}
		if err := sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

// reply is a RESP2 value: a scalar's text, or an array's items.
type reply struct {
	text  string
	items []reply
}

func (r reply) number() int {
	n, _ := strconv.Atoi(r.text)
	return n
}

// ask sends one command to a node.
func ask(ctx context.Context, addr string, args ...string) (reply, error) {
	const patience = 2 * time.Second
	conn, err := (&net.Dialer{Timeout: patience}).DialContext(ctx, "tcp", addr)
	if err != nil {
		return reply{}, err
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(patience))
	request := fmt.Appendf(nil, "*%d\r\n", len(args))
	for _, arg := range args {
		request = fmt.Appendf(request, "$%d\r\n%s\r\n", len(arg), arg)
	}
	if _, err := conn.Write(request); err != nil {
		return reply{}, err
	}
	return readReply(bufio.NewReader(conn))
}

func readReply(in *bufio.Reader) (reply, error) {
	line, err := in.ReadString('\n')
	if err != nil {
		return reply{}, err
	}
	head := reply{text: strings.TrimSpace(line[1:])}
	switch line[0] {
	case '-':
		return reply{}, errors.New(head.text)
	case '$':
		if head.number() < 0 {
			return reply{}, nil
		}
		text := make([]byte, head.number()+len("\r\n"))
		_, err := io.ReadFull(in, text)
		return reply{text: string(text[:head.number()])}, err
	case '*':
		for range head.number() {
			item, err := readReply(in)
			if err != nil {
				return reply{}, err
			}
			head.items = append(head.items, item)
		}
	}
	return head, nil
}
