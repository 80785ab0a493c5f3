package bench

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/internal/lab/bench/report"
	"github.com/freshet/freshet/internal/lab/bench/stops"
	"github.com/freshet/freshet/internal/lab/bench/traffic"
	"github.com/freshet/freshet/internal/lab/bench/trips"
	"github.com/freshet/freshet/internal/lab/sandbox"
)

// conclude audits the store, and puts all of a generator's findings in its record.
func conclude(ctx context.Context, record *report.Record, g *traffic.Generator, info sandbox.Info) {
	if err := audit(ctx, g, info); err != nil {
		record.Problems = append(record.Problems, "the store could not be compared with the writes: "+err.Error())
	}
	record.Findings = g.Checker.Findings()
}

// audit compares each primary's own rows with what was written.
func audit(ctx context.Context, g *traffic.Generator, info sandbox.Info) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	audit := g.Checker.NewAudit()
	var group errgroup.Group
	for shard, s := range info.Shards {
		for _, m := range s.Members {
			if m.Role != sandbox.Primary {
				continue
			}
			group.Go(func() error {
				err := trips.Scan(ctx, m.DSN, func(id trips.ID, rev trips.Rev, status string, size int) {
					if owner(info, id) == shard {
						audit.Stored(id, rev, status, size)
					}
				})
				if err == nil && g.Workload.Lookups != nil {
					err = stops.Scan(ctx, m.DSN, func(id trips.ID, stored []stops.Stop) {
						if owner(info, id) == shard {
							audit.StoredStops(id, stored)
						}
					})
				}
				if err != nil {
					return fmt.Errorf("read %s: %w", m.Name, err)
				}
				return nil
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	audit.Finish()
	return nil
}
