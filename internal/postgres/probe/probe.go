// Package probe asks one member where its log stands, what it is and what it holds.
//
// A Sample is read in the order that origin.Sample gives, entirely after Probe was called, on
// one connection to one run of the server. The budget locks belong to that connection, and the
// member ends the connection once it has been idle for LockLifetime, so a frozen or cut-off
// holder loses them without its own help.
package probe

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/catalog"
	"github.com/freshet/freshet/internal/postgres/refusal"
	"github.com/freshet/freshet/internal/postgres/settings"
	"github.com/freshet/freshet/internal/reactor/socket"
)

// LockLifetime is how long a member keeps a silent prober's connection, and so its budget locks.
const LockLifetime = time.Second

// Prober probes one member. Its methods must be called one at a time.
type Prober struct {
	target  postgres.Target
	session *connection
	// lifetime is how long the member keeps the session while it is silent.
	lifetime time.Duration
	// known outlives a session, so that reconnecting does not look like a change.
	known known
	// last is the latest session, which knows what the server shows only for a while: which standbys are backups, and that commits wait.
	last *connection
	// refusals spaces out the new sessions that the member turns away, or whose first probe it fails.
	refusals refusal.Backoff
	// slotsAt is when a sample last had the slots.
	slotsAt time.Time

	// Progress, if set, is called between the steps of a probe that has to connect, or to load the catalog.
	Progress func(Backend)
	// Turn, if set, is Turns.Take for each new session.
	Turn func(context.Context) (end func(), err error)
}

// New returns a prober, which connects when it is first used.
func New(target postgres.Target) *Prober { return &Prober{target: target, lifetime: LockLifetime} }

// Once samples a member on a connection of its own. That takes no lock, and so may be silent for as long as any other.
func Once(ctx context.Context, target postgres.Target) (origin.Sample, error) {
	p := &Prober{target: target, lifetime: settings.Patience, known: known{once: true}}
	defer p.Close()
	return p.Probe(ctx, origin.Locks{})
}

// Probe samples the member. It tries to take or keep the given budget locks, and releases any
// other. An error releases them all, though origin.ErrChanging may not. Catalog and Ownership are the same pointers as before unless
// they changed.
func (p *Prober) Probe(ctx context.Context, locks origin.Locks) (origin.Sample, error) {
	return p.Ask(ctx, origin.Question{Locks: locks})
}

// Ask is Probe, with all that a keeper can ask.
func (p *Prober) Ask(ctx context.Context, question origin.Question) (origin.Sample, error) {
	sample, lost, err := p.attempt(ctx, question)
	if lost && ctx.Err() == nil {
		// The member may have ended the session to restart, or because this process left it idle.
		sample, _, err = p.attempt(ctx, question)
	}
	if err != nil {
		return origin.Sample{}, cmp.Or(context.Cause(ctx), err)
	}
	return sample, nil
}

// SetTables changes the tables that later samples describe.
func (p *Prober) SetTables(tables []config.Table) {
	p.target.Spec.Tables = tables
	p.reconfigured()
}

// SetInterlock changes whether a table without the interlock has a problem.
func (p *Prober) SetInterlock(setting config.Interlock) {
	if spec := &p.target.Spec; spec.Shards[p.target.Shard].Interlock != setting {
		spec.Shards = slices.Clone(spec.Shards)
		spec.Shards[p.target.Shard].Interlock = setting
		p.reconfigured()
	}
}

func (p *Prober) reconfigured() {
	if s := p.session; s != nil {
		s.query, s.setUp, s.retryAt = catalog.Probe(p.target.Spec), false, time.Time{}
	}
	p.known.marks.setUp = false
}

// Close ends the connection, which releases the locks.
func (p *Prober) Close() {
	if p.session != nil {
		p.target.Caller().Leave()
		postgres.Close(p.session.conn)
		p.session = nil
	}
}

// attempt probes once. Lost says that it had a session, which ended.
func (p *Prober) attempt(ctx context.Context, question origin.Question) (sample origin.Sample, lost bool, err error) {
	reused := p.session != nil
	if !reused {
		if err := p.refusals.Try(time.Now()); err != nil {
			return sample, false, err
		}
		var endTurn func()
		if endTurn, err = p.awaitTurn(ctx); err != nil {
			return sample, false, err
		}
		defer endTurn()
		p.progress()
		if p.session, err = connect(ctx, p.target, p.lifetime); err != nil {
			if _, unfit := errors.AsType[postgres.UnfitRelease](err); unfit || refusal.Lasting(err) {
				p.refusals.Fail(time.Now(), err)
			}
			return sample, false, err
		}
		if p.last != nil && p.last.started == p.session.started {
			p.session.standbys.list, p.session.standbys.copying = p.last.standbys.list, p.last.standbys.copying
			p.session.synchrony = p.last.synchrony
		}
		p.last = p.session
		defer time.AfterFunc(longestTurn, endTurn).Stop()
		p.progress()
	}
	conn := p.session.conn.Conn()
	stop := context.AfterFunc(ctx, func() { socket.Abort(conn) })
	question.DDL = question.DDL || question.Shown && p.session.showing.due()
	var standbys progress
	if question.Progress {
		standbys.ask(p.session)
	}
	if sample, err = p.sample(ctx, question); err == nil && question.Shown {
		err = p.session.showing.look(ctx, p.session, question, &sample)
	}
	if intact := stop(); !intact && err == nil {
		err = ctx.Err()
	}
	// A change leaves the session sound, and a login is slow while writers crowd onto a new primary. But a session's
	// first answer counts as a new connection's, and so must come from the probe that connected.
	survives := reused && errors.Is(err, origin.ErrChanging)
	if err == nil {
		p.session.synchrony.reportLapse(&sample)
		standbys.addTo(&sample)
	} else if !survives {
		p.Close()
	}
	// A server that is starting, or changing its role, must be heard as soon as it can answer. So must one whose tables are locked.
	const lockNotAvailable = "55P03"
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && !reused && failure.SeverityUnlocalized == "ERROR" && failure.Code != lockNotAvailable {
		p.refusals.Fail(time.Now(), err)
	} else if _, strange := errors.AsType[catalog.StrangeRole](err); strange {
		p.refusals.Fail(time.Now(), err)
	} else if err == nil {
		p.refusals = refusal.Backoff{}
	}
	// A set-up that has been dropped is reported properly by a new session.
	return sample, err != nil && (connectionEnded(err) || reused && catalog.NotSetUp(err)), err
}

// sample reads the member, and loads its catalog and ownership if they are not those that are known.
//
// A load is followed by another reading. If that finds them changed again, as it always would during a long
// migration, the sample keeps the positions from before the load, and takes its upper bound from after it.
// It does so without looking if DDL has already proved too fast, since each look walks the whole catalog.
func (p *Prober) sample(ctx context.Context, question origin.Question) (origin.Sample, error) {
	const maxLoads = 3
	wasLocked := p.session.locked
	page, err := p.page(ctx, question.Page)
	if err != nil {
		return origin.Sample{}, err
	}
	var before reading
	for loads := 0; ; loads++ {
		// Writers may be waiting, so the admission comes before anything that can be slow.
		p.session.admit(question.Admit)
		if p.known.marks.session == p.session {
			p.known.writers.look(p.session)
			p.lookAtSlots()
		}
		hurried := loads == 1 && p.session.watch.overtaken && p.known.marks.epoch != 0
		p.session.watch.paused = hurried
		sample, seen, err := p.session.read(ctx, question)
		if err != nil {
			return origin.Sample{}, err
		}
		sample.Page = page
		now := reading{sample, p.session.watch.unsettled}
		switch {
		case seen == p.known.marks && !hurried:
			return p.complete(ctx, now, wasLocked)
		case loads > 0 && seen.follow(p.known.marks) && now.Primary == before.Primary:
			before.After, before.Clock, before.Locked, before.Interlock.Admitting = now.After, now.Clock, now.Locked, now.Interlock.Admitting
			return p.complete(ctx, before, wasLocked)
		case hurried:
			continue
		case loads == maxLoads:
			return origin.Sample{}, origin.ErrChanging
		}
		p.target.Caller().Leave()
		p.progress()
		if err := p.known.load(ctx, p.target, seen); err != nil {
			return origin.Sample{}, err
		}
		p.progress()
		before = now
	}
}

// reading is a sample that has yet to be given its catalog and ownership.
type reading struct {
	origin.Sample
	unsettled catalog.Unsettled
}

// complete adds what is known to a reading.
func (p *Prober) complete(ctx context.Context, r reading, wasLocked origin.Locks) (origin.Sample, error) {
	sample := r.Sample
	sample.Catalog, sample.Ownership, sample.Notes = p.known.catalog, p.known.ownership, p.known.notes
	sample.Tickets = p.known.tickets
	if sample.Recovered == wal.Reset && ruleOutReset(sample.Notes, sample.Segment) {
		sample.Recovered = 0
	}
	sample.LockedAnew = sample.Locked.Without(p.session.unbroken(wasLocked))
	sample.NextXID, sample.Straddled = origin.XID(p.known.writers.nextXID), p.known.writers.straddled
	sample.Unsettled = r.unsettled.Tables(sample.Catalog)
	err := p.addSlots(ctx, &sample)
	return sample, err
}

func (p *Prober) progress() {
	if p.Progress != nil {
		p.Progress(p.Backend())
	}
}

// connectionEnded tells a lost session from an answer that trying again would only repeat.
func connectionEnded(err error) bool {
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
		return failure.SeverityUnlocalized == "FATAL"
	}
	return !errors.Is(err, origin.ErrChanging)
}
