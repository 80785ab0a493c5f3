package edge

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/edge/meter"
	"github.com/freshet/freshet/internal/edge/resp"
	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/span"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/protocol"
)

// The node makes the rounds of a snapshot for clients that do not: see package span. Its whole result is one answer,
// whose row has all the keys' rows as wire.Elements. Usual hits that agree are answered at once. Any other snapshot has a goroutine.

// maxSnapshotBytes lets a snapshot's rows fit one frame. Only about maxQuickBytes are answered at once.
const maxSnapshotBytes, maxQuickBytes = origin.MaxRowBytes, lightBytes

var snapshotTooLarge = cache.Answer{
	Status: cache.Invalid,
	Reason: fmt.Sprintf("the snapshot's rows would be over %d MiB: ask for fewer keys", maxSnapshotBytes>>20),
}

// ForwardSpans makes some reads of a snapshot's round on other nodes. By the time that ctx ends, it has called answer for each ask.
type ForwardSpans func(ctx context.Context, keys []string, token string, asks []span.Ask, behalf read.Behalf, answer func(index int, a cache.Answer))

// quickSnapshot is the workspace's part for snapshots of usual hits.
type quickSnapshot struct {
	rounds span.Rounds
	answer cache.Answer
	field  []byte
}

func (s *connection) snapshotCommand(keys [][]byte, sessionToken []byte) {
	if problem := snapshotProblem(keys, sessionToken); problem != "" {
		s.w.Error("ERR " + problem)
		return
	}
	start := len(s.w.Buf)
	asRowsThenToken.begin(s.w, len(keys))
	next, agree := s.hitsAgree(keys, func(key []byte) *cache.Hits {
		if len(s.w.Buf)-start > maxQuickBytes {
			return nil
		}
		return s.replyWithHit(key, sessionToken, read.Spanned, asRowsThenToken)
	})
	if agree {
		asRowsThenToken.finish(s.w, 0, next)
		return
	}
	s.w.Buf = s.w.Buf[:start]
	r := &reply{form: asSnapshot}
	w := r.expect(keys[0], 0)
	w.attempt = attempt{fingerprintOf(bytes.Join(keys, []byte{wire.Separator}), sessionToken, read.Snapshot), s.now}
	wait, _ := s.refused.limit(w.attempt)
	s.awaitSnapshot(w, keys, sessionToken, wait)
	s.enqueue(r)
}

// hitsAgree reports whether all keys are usual hits whose spans make a snapshot. The function takes each, or returns nil.
func (s *connection) hitsAgree(keys [][]byte, take func(key []byte) *cache.Hits) (next joinedToken, agree bool) {
	rounds := &s.work.snapshot.rounds
	rounds.Begin(len(keys))
	for i, key := range keys {
		h := take(key)
		if h == nil {
			return "", false
		}
		rounds.Spans[i] = h.Pass.Span
		next.add(h.Pass.Token)
	}
	asks, _ := rounds.Next(0)
	return next, len(asks) == 0
}

func showSnapshot(w *resp.Writer, whole *cache.Answer) {
	asRowsThenToken.begin(w, bytes.Count(whole.Row, []byte{wire.Separator})+1)
	for row := range wire.Elements(whole.Row) {
		if len(row) == 0 {
			w.Null()
		} else {
			w.Bulk(row)
		}
	}
	w.Bulk(whole.Token)
}

// snapshotGet serves the one kind of get that no batch takes.
func (s *connection) snapshotGet(body []byte) error {
	work := s.work
	get := &work.gets[0]
	if err := wire.ParseGet(body, get); err != nil {
		return err
	}
	work.keys = work.keys[:0]
	for key := range wire.Elements(get.Key) {
		if work.keys = append(work.keys, key); len(work.keys) > span.MaxKeys {
			break
		}
	}
	s.expectKeys()
	s.tellClock()
	question := asked{id: get.ID, arrived: s.now, types: s.server.options.Types(), mode: get.Mode}
	if answer := s.trySnapshot(work.keys, get.Token); answer != nil {
		s.sendAnswer(question, answer)
		return nil
	}
	s.out.Buf, s.behalf = wire.AppendPending(s.out.Buf, get.ID), get.Behalf
	s.awaitSnapshot(&waiter{asked: question}, work.keys, get.Token, min(get.Wait, maxWait))
	return nil
}

// spannedGet serves one read of a snapshot whose rounds the client makes.
func (s *connection) spannedGet(get *wire.Get) {
	demand := &s.work.read.Demand
	sessionToken, err := wire.CutDemand(get.Token, demand)
	if get.Token = sessionToken; err != nil {
		s.sendAnswer(asked{id: get.ID, mode: get.Mode}, &cache.Answer{Status: cache.Invalid, Reason: err.Error()})
	} else if *demand != (span.Demand{}) || !s.answerWithHit(get) {
		s.getTheLongWay(get)
	}
	*demand = span.Demand{}
}

// spanned returns the token field of a Spanned get's answer, which is valid until the next call.
func (s *connection) spanned(where *span.Span, next []byte) []byte {
	quick := &s.work.snapshot
	quick.field = append(wire.AppendSpan(quick.field[:0], where), next...)
	return quick.field
}

// trySnapshot returns a snapshot get's answer if it is malformed, or all its keys are usual hits that agree. The answer is valid until the next call.
func (s *connection) trySnapshot(keys [][]byte, sessionToken []byte) *cache.Answer {
	if problem := snapshotProblem(keys, sessionToken); problem != "" {
		return &cache.Answer{Status: cache.Invalid, Reason: problem}
	}
	whole := &s.work.snapshot.answer
	whole.Row, whole.FreshUntil = whole.Row[:0], clock.Never
	next, agree := s.hitsAgree(keys, func(key []byte) *cache.Hits {
		h := s.glimpse(key, sessionToken, read.Spanned)
		if h == nil || len(whole.Row)+len(h.Row()) >= maxQuickBytes {
			return nil
		}
		whole.Row, whole.FreshUntil = append(append(whole.Row, h.Row()...), wire.Separator), min(whole.FreshUntil, h.Pass.FreshUntil)
		if !s.confirm(h, len(s.w.Buf)) {
			return nil
		}
		return h
	})
	if !agree || !s.makeRoom(len(whole.Row)) {
		return nil
	}
	whole.Row, whole.Token = whole.Row[:len(whole.Row)-1], append(whole.Token[:0], next...)
	return whole
}

func snapshotProblem(keys [][]byte, sessionToken []byte) string {
	switch {
	case len(keys) > span.MaxKeys:
		return fmt.Sprintf("a snapshot may have at most %d keys", span.MaxKeys)
	case slices.ContainsFunc(keys, func(key []byte) bool { return len(key) > keyspace.MaxKeyBytes }):
		return keyTooLong
	case len(sessionToken) > token.MaxBytes:
		return tokenTooLong
	}
	return tooManyForToken(len(keys), len(sessionToken))
}

// snapshot is one that has to wait.
type snapshot struct {
	server *Server
	waiter *waiter
	keys   []string
	// read has what all its reads share.
	read            cache.Read
	behalf          read.Behalf
	began, deadline clock.Instant
	answers         []cache.Answer
	// answered has one element for each answer of this node's, and closed ends with the connection or the server.
	answered chan struct{}
	closed   <-chan struct{}
}

func (s *connection) awaitSnapshot(w *waiter, keys [][]byte, sessionToken []byte, wait time.Duration) {
	s.misses += len(keys)
	n := &snapshot{server: s.server, waiter: w, behalf: s.forwardingBehalf(), began: s.now, deadline: s.now.Add(wait)}
	n.read = cache.Read{Token: bytes.Clone(sessionToken), Mode: read.Spanned, Ordered: s.frames == nil,
		Waiting: s.othersWaiting(), Asker: s.asker(read.DrawLot(len(keys)))}
	cost := forwardBytes
	for _, key := range keys {
		n.keys, cost = append(n.keys, string(key)), cost+waiterBytes+len(key)+len(sessionToken)
	}
	if !s.enlist(w, cost) {
		return
	}
	forwards := s.forwardsContext()
	n.answered, n.closed = make(chan struct{}, len(keys)), forwards.Done()
	s.server.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(forwards, wait)
		defer cancel()
		w.Answer(n.settle(ctx))
	})
}

// settle makes the rounds.
func (n *snapshot) settle(ctx context.Context) cache.Answer {
	var rounds span.Rounds
	n.answers = make([]cache.Answer, len(n.keys))
	for asks := rounds.Begin(len(n.keys)); len(asks) > 0; {
		if !n.ask(ctx, asks) {
			return cache.Answer{Status: cache.Refused, Cause: read.Overload, Reason: "the node is stopping"}
		} else if failure := n.failure(); failure != nil {
			return *failure
		}
		for _, ask := range asks {
			rounds.Spans[ask.Index] = n.answers[ask.Index].Span
		}
		var err error
		if asks, err = rounds.Next(clock.Now().Sub(n.began)); err != nil {
			return cache.Answer{Status: cache.Refused, Cause: read.ShardProblem, Reason: err.Error()}
		}
	}
	return n.whole()
}

// ask makes one round: on this node if that serves the key, and otherwise on others. It reports false if nobody waits for the result any more.
func (n *snapshot) ask(ctx context.Context, asks []span.Ask) bool {
	options, r := &n.server.options, n.read
	r.Arrived = clock.Now()
	for _, ask := range asks {
		r.Key, r.Demand = []byte(n.keys[ask.Index]), ask.Demand
		part := &snapshotPart{snapshot: n, answer: &n.answers[ask.Index], metered: options.Meter.Begin(r.Key, r.Mode, r.Arrived)}
		r.Room = part
		var answer cache.Answer
		switch {
		case options.Cache.Try(&r, &answer):
			part.Answer(answer)
		case options.ForwardSpans != nil && n.server.leavesToOthers(keyspace.SlotOf(r.Key)):
			part.Answer(cache.Answer{Status: cache.Elsewhere}) // This node is still copying the slot from them.
		default:
			options.Cache.Await(r.Arrived, &r, n.deadline, part)
		}
	}
	if options.AfterMisses != nil {
		options.AfterMisses()
	}
	for range asks {
		select {
		case <-n.answered:
		case <-n.closed:
			return false
		}
	}

	remote := slices.DeleteFunc(slices.Clone(asks), func(ask span.Ask) bool { return n.answers[ask.Index].Status != cache.Elsewhere })
	if len(remote) > 0 && options.ForwardSpans != nil {
		options.ForwardSpans(ctx, n.keys, string(r.Token), remote, n.behalf, func(i int, answer cache.Answer) {
			answer.FreshUntil = clock.Never // It owes nothing to this node's clock.
			(&snapshotPart{snapshot: n, answer: &n.answers[i]}).keep(answer)
		})
	}
	return true
}

// snapshotPart is the cache's Caller and Room for one read of a snapshot.
type snapshotPart struct {
	*snapshot
	answer   *cache.Answer
	metered  meter.Pending
	reserved bool
}

// Reserve implements cache.Room.
func (p *snapshotPart) Reserve(rowBytes int) bool {
	p.reserved = p.waiter.Reserve(rowBytes)
	return p.reserved
}

// Answer implements cache.Caller.
func (p *snapshotPart) Answer(answer cache.Answer) {
	if p.keep(answer); answer.Status != cache.Elsewhere {
		p.server.options.Meter.End(p.metered, p.answer.Status, p.answer.Cause)
	}
	p.answered <- struct{}{}
}

func (p *snapshotPart) keep(answer cache.Answer) {
	if len(answer.Row) > 0 && !p.reserved && !p.Reserve(len(answer.Row)) {
		answer = p.server.shed(wire.NoRoomForRow)
	}
	*p.answer = answer
}

// failure returns the answer that ends the snapshot, if any does. A loss comes first, and then what no retry would mend.
func (n *snapshot) failure() *cache.Answer {
	size := 0
	for i := range n.answers {
		size += len(n.answers[i].Row)
	}
	var tooLarge *cache.Answer
	if size > maxSnapshotBytes {
		tooLarge = &snapshotTooLarge
	}
	failure := cmp.Or(n.first(cache.Lost), n.first(cache.Invalid), tooLarge, n.first(cache.Refused))
	if failure == nil && n.first(cache.Elsewhere) != nil {
		return &cache.Answer{Status: cache.Refused, Cause: read.NoOwner, Reason: "this node does not hold all of the keys, and cannot ask others"}
	}
	return failure
}

// first returns the first answer with a status, or nil.
func (n *snapshot) first(status cache.Status) *cache.Answer {
	if i := slices.IndexFunc(n.answers, func(a cache.Answer) bool { return a.Status == status }); i >= 0 {
		return &n.answers[i]
	}
	return nil
}

// whole joins answers that are a snapshot.
func (n *snapshot) whole() cache.Answer {
	whole, next := cache.Answer{FreshUntil: n.began.Add(protocol.Usable)}, joinedToken("")
	rows := make([][]byte, len(n.answers))
	for i := range n.answers {
		a := &n.answers[i]
		rows[i], whole.FreshUntil = a.Row, min(whole.FreshUntil, a.FreshUntil)
		next.add(a.Token)
	}
	whole.Row, whole.Token = bytes.Join(rows, []byte{wire.Separator}), []byte(next)
	return whole
}
