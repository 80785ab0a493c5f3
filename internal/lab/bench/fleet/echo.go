package fleet

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"time"

	"github.com/freshet/freshet/internal/lab/bench/report"
	"github.com/freshet/freshet/internal/lab/bench/watch"
)

const (
	pingEvery = 5 * time.Millisecond
	// A ping holds only the time at which it left.
	pingBytes = 8
)

// startEcho returns each ping to its sender, on the UDP port with the number of the node's own.
// The host answers, so a fault of the node does not stop it.
func (n *node) startEcho() (err error) {
	clients, _, _ := n.host.cluster.node(n.number)
	if n.echo, err = net.ListenPacket("udp", clients.listen().String()); err != nil {
		return fmt.Errorf("listen for pings beside %s: %w", n.name(), err)
	}
	go func() {
		var ping [pingBytes]byte
		for {
			size, sender, err := n.echo.ReadFrom(ping[:])
			if err != nil {
				return
			}
			_, _ = n.echo.WriteTo(ping[:size], sender) // A lost ping is not counted.
		}
	}()
	return nil
}

// TimeRoundTrips pings the nodes' hosts in turn, from the end of warm-up to the end of the run.
// That tells how much of a read's latency is the network's and the machines'.
func (p *Plan) TimeRoundTrips(ctx context.Context) (*report.Tally, error) {
	var echoes []net.Addr
	for number := range p.cluster.Nodes {
		clients, _, _ := p.cluster.node(number)
		addr, err := net.ResolveUDPAddr("udp", clients.String())
		if err != nil {
			return nil, fmt.Errorf("time bare round trips: %w", err)
		}
		echoes = append(echoes, addr)
	}
	conn, err := net.ListenUDP("udp", nil)
	if err != nil {
		return nil, fmt.Errorf("time bare round trips: %w", err)
	}
	ctx, cancel := context.WithDeadline(ctx, p.at(p.Workload.Duration))
	defer cancel()
	zero := time.Now().Add(time.Until(p.Zero())) // With a monotonic reading.
	go func() {
		defer conn.Close()
		watch.Until(ctx, zero)
		sent := 0
		watch.Every(ctx, pingEvery, func() {
			ping := binary.BigEndian.AppendUint64(nil, uint64(time.Since(zero)))
			_, _ = conn.WriteTo(ping, echoes[sent%len(echoes)]) // A lost ping is not counted.
			sent++
		})
	}()
	tally := report.NewTally(p.Workload, p.Run.Shards)
	var ping [pingBytes]byte
	for ctx.Err() == nil {
		if size, _ := conn.Read(ping[:]); size == pingBytes {
			left := time.Duration(binary.BigEndian.Uint64(ping[:]))
			tally.RoundTrip(left, time.Since(zero)-left)
		}
	}
	return tally, nil
}
