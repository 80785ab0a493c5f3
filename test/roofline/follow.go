//go:build linux

package main

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/lab/sandbox"
)

// feed compares all that the nodes spend while nothing is read with the floor's feed.
func (c *cluster) feed(ctx context.Context) error {
	perCommit := func(cores float64) []float64 { return []float64{cores, cores * 1e6 / *commits} }
	return compare(func() ([]float64, error) {
		o, err := runFloor(ctx, 0)
		return perCommit(o.Tier), err
	}, func() (figures []float64, err error) {
		err = c.whileWriting(ctx, func() error {
			figures = perCommit(spent(c.nodePIDs())[0].cores())
			return nil
		})
		return figures, err
	}, fmt.Sprintf("%.0f commits a second to every copy: cores of nodes", *commits), "  µs for each commit")
}

// probes compares a replica's time for each exchange of a probe with that for an empty query.
func (c *cluster) probes(ctx context.Context) error {
	const probers = "SELECT ARRAY(SELECT pid FROM pg_stat_activity WHERE application_name LIKE 'freshet:%:probe')"
	var replicas []sandbox.MemberInfo
	for _, shard := range c.info.Shards {
		replicas = append(replicas, shard.Members[1:]...)
	}
	var pids []int
	for _, m := range replicas {
		conn, err := pgx.Connect(ctx, m.DSN)
		if err != nil {
			return err
		}
		var here []int
		err = conn.QueryRow(ctx, probers).Scan(&here)
		if conn.Close(ctx); err != nil {
			return err
		}
		pids = append(pids, here...)
	}
	perExchange := func(pids []int) []float64 {
		u := spent(pids)[0]
		return []float64{float64(u.cpu.Microseconds()) / float64(u.sleeps)}
	}
	underLoad := func(measure turn) turn {
		return func() (figures []float64, err error) {
			err = c.whileWriting(ctx, func() (err error) {
				figures, err = measure()
				return err
			})
			return figures, err
		}
	}
	return compare(underLoad(func() ([]float64, error) {
		conn, err := pgx.Connect(ctx, replicas[0].DSN)
		if err != nil {
			return nil, err
		}
		defer conn.Close(ctx)
		measured := make(chan []float64, 1)
		go func() { measured <- perExchange([]int{int(conn.PgConn().PID())}) }()
		for ; len(measured) == 0; time.Sleep(5 * time.Millisecond) {
			if err := conn.PgConn().Exec(ctx, ";").Close(); err != nil {
				return nil, err
			}
		}
		return <-measured, nil
	}), underLoad(func() ([]float64, error) { return perExchange(pids), nil }), "a probe: µs of a replica for each exchange")
}
