package traffic

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/lab/bench/check"
	"github.com/freshet/freshet/internal/lab/bench/report"
	"github.com/freshet/freshet/internal/lab/bench/trips"
	"github.com/freshet/freshet/internal/lab/workload"
)

// call is one thing for a worker to do.
type call struct {
	due     time.Duration
	from    source
	class   report.Class
	change  change // for a write
	session check.Session
	keys    []trips.Key
	// readBack asks a writer to read its row the moment the write is acknowledged.
	readBack bool
}

// source is a kind of arrival.
type source uint8

const (
	singleGets source = iota
	multiGets
	chains
	repeatGets
	strictGets
	writes
	hotGets
	hotWrites
	scanGets
	sources
)

// mix holds the rates in force. All sources together are one Poisson process.
type mix struct {
	calls weights
	// shards weighs the shards for each source.
	shards [sources]weights
	// until is when the rates must be worked out again, and next when the next call is due.
	until, next time.Duration
	shifted     map[int]bool // by phase
}

// weights holds running totals.
type weights []float64

func (w weights) total() float64 {
	if len(w) == 0 {
		return 0
	}
	return w[len(w)-1]
}

func (w *weights) add(weight float64) { *w = append(*w, w.total()+weight) }

// pick maps a draw from [0, 1) to an index.
func (w weights) pick(draw float64) int {
	draw *= w.total()
	low, high := 0, len(w)-1
	for low < high {
		if middle := (low + high) / 2; w[middle] > draw {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

// remixEvery is the precision of phases and ramps.
const remixEvery = 20 * time.Millisecond

// begin moves mix.next to the first arrival of warm-up.
func (p *pacer) begin() {
	start := -p.Workload.Warmup.Duration()
	p.mix = mix{until: start, next: start, shifted: map[int]bool{}}
	p.advance()
}

// advance moves mix.next to the next arrival. Waiting times have no memory, so a wait that crosses
// a change of rates is simply drawn again from there.
func (p *pacer) advance() {
	m := &p.mix
	for end := p.Workload.Duration.Duration(); m.next < end; {
		if rate := m.calls.total(); rate > 0 {
			if wait := p.rng.ExpFloat64() / rate * float64(time.Second); wait < float64(m.until-m.next) {
				m.next += time.Duration(wait)
				return
			}
		}
		m.next = m.until
		p.remix(m.next)
	}
}

func (p *pacer) remix(now time.Duration) {
	w, m, t := p.Workload, &p.mix, workload.Seconds(now.Seconds())
	m.until = now + remixEvery
	for i := range m.shards {
		m.shards[i] = m.shards[i][:0]
	}
	reads, sessions := w.Reads, w.Sessions
	meanMulti := max(1, float64(reads.MultiSize[0]+reads.MultiSize[1])/2)
	for shard, rows := range p.shards {
		readRate, writeRate := reads.Rate/float64(p.Share.Generators), w.Writes.Rate*(rows.births+rows.changes)
		var rates [sources]float64
		for _, phase := range w.Phases {
			if !phase.Active(t) || !phase.Covers(shard) {
				continue
			}
			readRate *= phase.Factor(phase.ReadsX, t)
			writeRate *= phase.Factor(phase.WritesX, t)
			rates[scanGets] += phase.ScanReads / float64(p.Share.Generators)
			if shard%p.Share.Generators == p.Share.Generator {
				rates[hotGets] += phase.HotReads * p.hotShare
				rates[hotWrites] += phase.HotWrites
			}
		}
		readRate *= p.readShare
		rates[chains] = readRate * reads.ChainShare / float64(max(1, reads.ChainLength))
		rates[singleGets] = readRate * max(0, 1-reads.MultiShare-reads.ChainShare-reads.StrictShare-sessions.RepeatShare-sessions.AfterWriteShare)
		rates[multiGets] = readRate * reads.MultiShare / meanMulti
		rates[repeatGets] = readRate * sessions.RepeatShare
		rates[strictGets] = readRate * reads.StrictShare
		rates[writes] = writeRate
		if p != p.main {
			rates[writes], rates[hotWrites], rates[scanGets] = 0, 0, 0
		}
		for i, rate := range rates {
			m.shards[i].add(rate)
		}
	}
	m.calls = m.calls[:0]
	for _, shards := range m.shards {
		m.calls.add(shards.total())
	}
	for i, phase := range w.Phases {
		if phase.Shift > 0 && t >= phase.At && !m.shifted[i] && p == p.main {
			m.shifted[i] = true
			for _, rows := range slices.DeleteFunc(slices.Clone(p.shards), func(rows *population) bool { return !phase.Covers(rows.shard) }) {
				p.churn(func() { rows.shift(phase.Shift, p.rng) })
			}
		}
	}
}

func (p *pacer) drawSource() source { return source(p.mix.calls.pick(p.rng.Float64())) }

// draw fills in the call that is due next.
func (p *pacer) draw(c *call, from source) {
	w, rng := p.Workload, p.rng
	shard := func() *population { return p.shards[p.mix.shards[from].pick(rng.Float64())] }
	read := func() trips.Key { return p.drawView(p.everyones[shard().shard].drawRead(rng)) }
	*c = call{due: p.mix.next, from: from, class: report.Ordinary, session: check.NoSession, keys: c.keys[:0]}
	// Repeats and read-backs always have a session, and count towards the token share.
	always := w.Sessions.RepeatShare + w.Sessions.AfterWriteShare
	inSession := rng.Float64()*(1-always) < w.Sessions.TokenShare-always
	if inSession && from != scanGets || from == chains || from == repeatGets || from == writes || from == hotWrites {
		c.session = p.drawSession()
	}

	switch from {
	case singleGets:
		c.keys = append(c.keys, read())
	case strictGets:
		c.class, c.keys = report.Strict, append(c.keys, read())
	case repeatGets:
		if last := p.sessions[c.session].last.Load(); last != 0 {
			c.keys = append(c.keys, trips.Key(last-1))
		} else {
			c.keys = append(c.keys, read())
		}
	case multiGets:
		c.class = report.Multi
		for range w.Reads.MultiSize[0] + rng.IntN(w.Reads.MultiSize[1]-w.Reads.MultiSize[0]+1) {
			c.keys = append(c.keys, read())
		}
	case chains:
		c.class = report.Chain
		for range w.Reads.ChainLength {
			c.keys = append(c.keys, read())
		}
	case scanGets:
		c.keys = append(c.keys, p.drawView(shard().drawScan()))
	case hotGets:
		c.class, c.keys = report.Hot, append(c.keys, p.drawView(shard().hot))
		if rng.Float64() < w.Reads.StrictShare {
			c.class = report.Strict
		}
	case writes, hotWrites:
		p.drawWrite(c, shard(), from == hotWrites)
		c.keys[0] = p.drawView(c.keys[0]) // which is what the writer reads next
	case sources:
	}
}

// drawSession favours a few. The others call so seldom that their tokens have mostly expired, and
// never overlap.
func (p *pacer) drawSession() check.Session {
	among := len(p.sessions)
	if p.rng.Float64() < p.Workload.Sessions.BusyShare {
		among = min(among, max(1, p.Share.Shards/p.Share.Generators))
	}
	return check.Session(p.rng.IntN(among))
}

func (p *pacer) drawWrite(c *call, rows *population, hot bool) {
	w, rng := p.Workload, p.rng
	c.class, c.change = report.Write, updateStatus
	c.readBack = rng.Float64()*w.Writes.Rate < w.Sessions.AfterWriteShare*w.Reads.Rate
	if rng.Float64() < w.Writes.BodyShare {
		c.change = updateBody
	}
	switch {
	case hot:
		c.keys = append(c.keys, rows.hot)
	case rng.Float64()*(rows.births+rows.changes) < rows.births:
		p.churn(func() { c.change, c.keys = insert, append(c.keys, rows.drawBirth(rng)) })
	default:
		c.keys = append(c.keys, *rows.rank(rows.writes.draw(rng)))
		if rng.Float64()*(1-w.Writes.InsertShare) < w.Writes.DeleteShare {
			c.change = remove
		}
	}
}
