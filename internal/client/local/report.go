package local

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/cache/mapping"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/wake"
	"github.com/freshet/freshet/internal/reactor/socket"
)

const (
	reportInterval = 200 * time.Millisecond
	// maxSlack is how roughly the node's clock may be known before it is asked again. Each proof serves for that much less.
	maxSlack = 20 * time.Millisecond
)

// reporter is the sending side of one connection.
type reporter struct {
	*Reader
	// reported counts the hits that the node has been told of.
	reported uint64
	// asked is the clock.Instant at which it asked for terms that have not come yet, or zero.
	asked atomic.Int64
	heard chan struct{}
}

func (r *reporter) askedAt() clock.Instant { return clock.Instant(r.asked.Load()) }

// answered also has the reporter look again: in a migration, each shard's news is an edition, and they come close together.
func (r *reporter) answered() {
	r.asked.Store(0)
	wake.Up(r.heard)
}

// run sends the keys that were read, and asks for terms when they are needed.
func (r *reporter) run(ctx context.Context, conn *net.UnixConn) {
	out := socket.NewEager(conn, func() {}) // whose writes wake no other thread
	for ticks := time.Tick(reportInterval); ; {
		if report := r.next(); report.WantsTerms || len(report.Sampled)+len(report.AtRisk) > 0 {
			if _, err := out.Write(mapping.Encode(report)); err != nil {
				return
			}
		}
		outdated := r.outdated
		if r.askedAt() != 0 {
			outdated = nil // or every read would wake this goroutine until the node answers
		}
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		case <-outdated:
		case <-r.heard:
		}
	}
}

func (r *reporter) next() *mapping.Report {
	report := &mapping.Report{Sampled: r.sampled.take(), AtRisk: r.atRisk.take()}
	if len(report.Sampled) > 0 {
		hits := r.Hits()
		report.Hits, r.reported = hits-r.reported, hits
	}
	if r.askedAt() == 0 && r.needsTerms() {
		r.asked.Store(int64(clock.Now()))
		report.WantsTerms = true
	}
	return report
}

func (r *reporter) needsTerms() bool {
	at := r.attached.Load()
	return at == nil || !at.current() || at.slack > maxSlack
}

// keys holds some for the next report. Once it is full, adding costs a read nothing.
type keys chan string

func (k keys) add(key string) {
	if len(k) < cap(k) {
		select {
		case k <- strings.Clone(key): // the caller's may be part of something large
		default:
		}
	}
}

// take returns as many as fit in half a report, even if JSON has to escape every byte.
func (k keys) take() (taken []string) {
	room := mapping.MaxReportBytes/2 - 100
	for range len(k) {
		key := <-k
		if room -= 6*len(key) + 3; room >= 0 {
			taken = append(taken, key)
		}
	}
	return taken
}
