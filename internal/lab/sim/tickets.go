package sim

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/protocol"
)

// Tickets says how the clients use them. With the zero value they take only positions, and nothing is drawn for it.
type Tickets struct {
	// Share is that of the writes which take one. Of those, a share is Prepared, and a share is Careless: its
	// session holds the ticket from the start, and so also if the transaction is rolled back.
	Share, Prepared, Careless float64
	// SlowWriters is as in pgmodel.Shard.
	SlowWriters int
}

// WithTickets returns the scenario with clients that take tickets for all of their writes, or for half.
func (s Scenario) WithTickets() Scenario {
	return s.withTickets(func(l *virtual.Loop) Tickets {
		return Tickets{Share: virtual.Pick(l, 0.5, 1), Prepared: virtual.Pick(l, 0, 0, 0.3), Careless: virtual.Pick(l, 0, 0, 0.3), SlowWriters: l.IntN(2)}
	})
}

const withTickets = ", with tickets"

func (s Scenario) withTickets(draw func(*virtual.Loop) Tickets) Scenario {
	return Scenario{s.Name + withTickets, func(l *virtual.Loop) Setup {
		setup := s.Setup(l)
		setup.Tickets = draw(l)
		return setup
	}, s.Play}
}

type transactionName struct {
	shard keyspace.Shard
	run   token.Incarnation
	id    token.ID
}

func nameOf(ticket *token.Part) transactionName {
	return transactionName{ticket.Shard, ticket.Incarnation, ticket.ID}
}

// transaction is what the model knows of one that took a ticket. The methods take nil for one of which it knows nothing.
type transaction struct {
	// commits are those that were acknowledged, the first at acknowledged. Only a prepared transaction has more than one.
	commits      []*pgmodel.Record
	acknowledged virtual.Time
	// idle says that the session holds the ticket for a key that the transaction did not write.
	idle bool
}

func (t *transaction) committed(r *pgmodel.Record) bool {
	return t != nil && slices.Contains(t.commits, r)
}

func (t *transaction) acknowledgedBy(at virtual.Time) bool {
	return t != nil && len(t.commits) > 0 && t.acknowledged <= at && !t.idle
}

// keptSince reports whether the store has had the first commit ever since a time.
func (t *transaction) keptSince(at virtual.Time) bool {
	return t.acknowledgedBy(at) && !t.commits[0].Lost && t.commits[0].Regained <= at
}

// ticketedWrite is a client's transaction with a ticket.
type ticketedWrite struct {
	*client
	step    step
	shard   *pgmodel.Shard
	open    *pgmodel.Ticketed
	keys    []*pgmodel.Key
	order   token.Write
	ticket  token.Part
	text    string
	outcome transaction
	// alarms is how many the session had had when it took the ticket.
	alarms                    int
	byKey, prepared, careless bool
}

// writeWithTicket takes its ticket before it writes, which is the harder order. It reports false if the member gives none.
func (c *client) writeWithTicket(s step, m *pgmodel.Member, keys []*pgmodel.Key) bool {
	w := c.world
	t := &ticketedWrite{client: c, step: s, shard: m.Shard(), open: m.BeginTicketed(), keys: keys, order: c.tokens.BeginWrite()}
	if t.open == nil {
		return false
	}
	t.prepared, t.careless = w.Chance(w.setup.Tickets.Prepared), w.Chance(w.setup.Tickets.Careless)
	t.open.Then(w.Between(0, 2*ms), func() {
		t.open.Ticket(func(ticket token.Part) {
			t.take(ticket)
			t.open.Then(w.Between(0, virtual.Pick(w.Loop, ms, ms, 20*ms, 400*ms)), t.finish)
		})
	})
	return true
}

func (t *ticketedWrite) take(ticket token.Part) {
	w := t.world
	w.transactions[nameOf(&ticket)] = &t.outcome
	t.ticket, t.byKey = ticket, w.Chance(0.6) && !w.setup.WholeShards && t.open.MayName(t.keys)
	t.text, t.alarms = t.spell(t.keys), t.client.alarms
	w.logf("client%d takes the ticket %s (prepared: %t, careless: %t)", t.id, t.text, t.prepared, t.careless)
	if t.careless {
		t.add(t.text)
		t.step.end()
	}
}

// spell returns the token of a write to some keys.
func (t *ticketedWrite) spell(keys []*pgmodel.Key) string {
	parts := make([]token.Part, len(keys))
	for i, key := range keys {
		if parts[i] = t.ticket; t.byKey {
			parts[i].Key, _ = token.EncodeKey(nil, []byte(key.Name))
		}
	}
	return string(token.Append(nil, token.Compact(parts)))
}

func (t *ticketedWrite) finish() {
	w := t.world
	switch {
	case w.Chance(0.1):
		t.open.Abort()
		t.step.end()
	case t.prepared:
		t.open.Prepare()
		t.coordinate(w.Between(0, virtual.Pick(w.Loop, 5*ms, 300*ms)))
	default:
		t.open.Commit(t.keys, t.acknowledge)
	}
}

// coordinate commits the transaction whenever the primary has it as prepared, which a loss of log can bring about again.
func (t *ticketedWrite) coordinate(wait time.Duration) {
	w := t.world
	w.After(wait, func() {
		t.open.CommitPrepared(t.keys, t.acknowledge)
		if !w.quiet || slices.Contains(t.shard.Primary.PreparedTicketed(), t.open) || t.open.PreparedOnDeposed() {
			t.coordinate(w.Between(0, virtual.Pick(w.Loop, 100*ms, 600*ms)))
		}
	})
}

func (t *ticketedWrite) acknowledge(r *pgmodel.Record) {
	w := t.world
	t.outcome.commits = append(t.outcome.commits, r)
	if len(t.outcome.commits) > 1 {
		return
	}
	t.outcome.acknowledged, t.outcome.idle = w.Now(), t.careless && len(r.Versions) < len(t.keys)
	w.counts.Writes++
	w.counts.Ticketed++
	w.After(w.hop(), func() {
		if t.step.wanted() || t.careless {
			t.join(r)
			t.step.end()
		}
	})
}

// join makes the session owe the write.
func (t *ticketedWrite) join(r *pgmodel.Record) {
	w := t.world
	var written []*pgmodel.Key
	for _, v := range r.Versions {
		written = append(written, v.Key)
		t.session.Wrote(v, w.Now())
		w.logf("client%d wrote %s v%d at %v", t.id, v.Key.Name, v.Number, r.Position())
	}
	t.text = t.spell(written) // A key that was locked has no version, so the judge would call its loss no loss.
	// A careless session trusts what it holds, unless an alarm may have taken that away.
	if trusts := t.careless && t.client.alarms == t.alarms && t.reading == 0; trusts {
		return
	} else if t.prepared || t.careless {
		t.add(t.text)
	} else if err := t.tokens.AddCommitted(t.order, t.text); err != nil {
		w.checker.Failf(check.Answers, "a session did not take the ticket %q: %v", t.text, err)
	}
}

// judgeToken checks that a node gives a ticket only in answer to one, since release 0.5's clients reject it.
func (w *World) judgeToken(q *request, answer cache.Answer) {
	brought := token.HasTicket(q.token)
	if brought && q.hit {
		w.counts.TicketHits++
	} else if !brought && token.HasTicket(answer.Token) {
		w.checker.Failf(check.Answers, "a read with the token %q was given %q", q.token, answer.Token)
	}
}

// aside returns a step that the client's own course knows nothing of.
func (c *client) aside() step { return step{client: c, number: -1, background: true} }

// shedTickets has each session that still holds a ticket read its key, and complains of the first.
func (w *World) shedTickets() (complaint string) {
	for _, c := range w.clients {
		held, _ := token.Parse(nil, []byte(c.tokens.Text()))
		var keys []*pgmodel.Key
		for _, part := range slices.DeleteFunc(held, func(p token.Part) bool { return !p.IsTicket() }) {
			name, _ := token.DecodeKey(nil, part.Key)
			i := slices.IndexFunc(w.store.Keys, func(k *pgmodel.Key) bool { return k.Name == string(name) })
			if i < 0 || mayBeTooLong(w.store.Keys[i]) {
				i = w.IntN(len(w.store.Keys))
			}
			keys, complaint = append(keys, w.store.Keys[i]), "a session still holds "+c.tokens.Text()
		}
		if len(keys) > 0 {
			c.read(c.aside(), cache.Session, virtual.Pick(w.Loop, keys...))
		}
	}
	return complaint
}

// withoutTickets returns a message as it would be between a node and a keeper of release 0.5, if its keeper is one.
func (w *World) withoutTickets(from, to *node, message protocol.Message) protocol.Message {
	if message.Poll != nil && slices.Contains(w.olderKeepers, to) {
		message.Poll = new(*message.Poll)
		message.Poll.TicketStamp, message.Poll.NeedCommits, message.Poll.Page = 0, nil, nil
	} else if message.Report != nil && slices.Contains(w.olderKeepers, from) {
		message.Report = new(*message.Report)
		message.Report.TicketState = protocol.TicketState{}
		if feed := message.Report.Feed; feed != nil {
			message.Report.Feed = new(*feed)
			message.Report.Feed.Listed = nil
		}
	}
	return message
}

// mayLackVerdicts reports whether a node that got a read at some time may have heard only from older keepers.
func (w *World) mayLackVerdicts(began virtual.Time) bool {
	return len(w.olderKeepers) > 0 || (w.upgradedAt != 0 && began < w.upgradedAt+time.Second)
}

// mayBeTooLong reports whether a read of a key may get the error of a list with too many rows, which brings no token.
func mayBeTooLong(key *pgmodel.Key) bool {
	return key.Query != nil && slices.ContainsFunc(key.Query.Results, func(r *pgmodel.Result) bool { return r.TooLong })
}
