package token

import (
	"slices"
	"strings"
	"sync"

	"github.com/freshet/freshet/internal/model/flaw"
)

// Session holds the tokens that one user has been given, and is safe for concurrent use.
// The zero Session holds none.
//
// A read sends all of them, and the token of its answer replaces exactly those. It does not replace
// one that came later, even if that has the same text:
//
//  1. A session has position 100 of a shard, which the primary has flushed and no replica has.
//  2. It sends that to nodes X and Y, to read keys a and b.
//  3. X proves that nothing past 90 is acknowledged, and so answers with position 90.
//  4. The replicas catch up. Y answers with a row that was written at 100, and position 100.
//
// To keep only what the nodes changed would leave 90, with which X can return the older row of b.
type Session struct {
	mu sync.Mutex
	// reads counts the reads that have begun.
	reads uint64
	// held is nil until there is something to hold, which for most sessions is never.
	held *holdings
}

// Sent is a session's token as a read took it. An answer to the zero Sent replaces nothing.
type Sent struct {
	Text string
	// read numbers the read, from 1.
	read uint64
	// heard is the session's lostFrom after a loss that this read has itself reported.
	heard uint64
}

// maxLayers bounds what a session with many reads under way holds, and the work of an answer.
const maxLayers = 4

type holdings struct {
	// layers is oldest first, and joined is the one token that covers them all.
	layers []layer
	joined string
	// first is the memory of layers, for as long as there is one.
	first [1]layer
	// lost holds the parts that were reported lost. Reads before lostFrom were sent with them.
	lost     map[string]struct{}
	lostFrom uint64
	// notes are in no layer.
	notes []Part
	// acknowledgements are the last of so many: see writes.go.
	acknowledgements []acknowledgement
	acknowledged     uint64
}

// layer is the tokens that all reads since one have been sent with.
type layer struct {
	text string
	from uint64
}

// Text returns one token that covers all that the session holds.
func (s *Session) Text() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.withNotes(isReport)
}

func (s *Session) withNotes(except func(Part) bool) string {
	if s.held == nil || len(s.held.notes) == 0 {
		return s.text()
	}
	s.held.addNotes()
	return Merge(s.text(), string(Append(nil, slices.DeleteFunc(slices.Clone(s.held.notes), except))))
}

func (s *Session) text() string {
	if s.held == nil {
		return ""
	}
	return s.held.joined
}

// Begin returns the token for a read, or for the reads of one multi-get.
func (s *Session) Begin() Sent {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reads++
	return Sent{Text: s.text(), read: s.reads}
}

// Carry is Begin for a request to another service, which gets the notes too.
func (s *Session) Carry() Sent {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reads++
	return Sent{Text: s.withNotes(func(Part) bool { return false }), read: s.reads}
}

// Add makes the session cover another token. After an error it is as it was.
func (s *Session) Add(text string) error {
	text, err := Join(text)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if text == "" {
		s.reads++ // as a read elsewhere may have emptied it
		return nil
	}
	if s.overflows(text) {
		return ErrTooLong
	}
	s.hold(text)
	return nil
}

func (s *Session) overflows(text string) bool {
	return len(s.text())+len(text) >= MaxBytes && len(Merge(s.text(), text)) > MaxBytes
}

// Return takes a token that has come over HTTP, in place of one from Carry. Unlike Add, it does not bring back a loss that was reported.
func (s *Session) Return(sent Sent, next string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held != nil || next != "" {
		s.replace(sent, next)
		s.held.openReported()
	}
}

// Advance takes the token that a read was answered with. It reports false if that has a part which another read has since
// reported lost. The row may then be a discarded one, whose loss the session would never hear of, so it must be read again.
func (s *Session) Advance(sent Sent, next []byte) (stands bool) {
	if sent.Text == "" && len(next) == 0 || flaw.On(flaw.Replace) && sent.Text == string(next) {
		return true
	}
	text := sent.Text
	if text != string(next) {
		text = string(next)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.replace(sent, text)
}

// Forget is Advance for a read that was told of a lost write. The parts that the node took out stay
// out, though the answers of other reads under way still have them. It returns what a watch goes on with.
func (s *Session) Forget(sent Sent, next []byte) Sent {
	text, lost := string(next), map[string]struct{}{}
	for part := range strings.SplitSeq(sent.Text, ",") {
		lost[nameOf(part)] = struct{}{}
	}
	for part := range strings.SplitSeq(text, ",") {
		delete(lost, nameOf(part))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if h := s.held; h != nil {
		s.reads++ // so that each report has its own lostFrom
		if h.lostSince(sent) {
			for part := range lost {
				h.lost[part] = struct{}{}
			}
		} else {
			h.lost, sent.heard = lost, s.reads+1
		}
		h.lostFrom = s.reads + 1
		h.noteReported(sent.Text, next)
		for i := range h.layers {
			h.layers[i].text = without(h.layers[i].text, lost)
		}
	}
	s.replace(sent, text)
	return sent
}

// LostSince reports whether another read has told the session of a lost write since this one began.
func (s *Session) LostSince(sent Sent) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.held != nil && s.held.lostSince(sent)
}

func (h *holdings) lostSince(sent Sent) bool { return max(sent.read, sent.heard) < h.lostFrom }

// replace reports whether it took all of next.
func (s *Session) replace(sent Sent, next string) bool {
	kept := next
	if h := s.held; h != nil {
		h.layers = slices.DeleteFunc(h.layers, func(l layer) bool { return l.from <= sent.read })
		if h.lostSince(sent) {
			kept = without(next, h.lost)
		}
	}
	s.hold(kept)
	return kept == next
}

func (s *Session) holdings() *holdings {
	if s.held == nil {
		s.held = new(holdings)
		s.held.layers = s.held.first[:0]
	}
	return s.held
}

// hold adds a token, which only the answer to a read that has yet to begin can replace.
func (s *Session) hold(text string) {
	h, from := s.holdings(), s.reads+1
	text = h.takeNotes(text)
	// Older layers are never renewed, so each is replaced in the end however busy the session is.
	switch last := len(h.layers) - 1; {
	case text == "":
	case last >= 0 && (h.layers[last].from == from || len(h.layers) == maxLayers):
		h.layers[last] = layer{interleave(h.layers[last].text, text), from}
	default:
		h.layers = append(h.layers, layer{text, from})
	}
	h.join()
}

func (h *holdings) join() {
	h.joined = ""
	for _, l := range h.layers {
		h.joined = interleave(h.joined, l.text)
	}
}

// nameOf returns what a part's text has in common with the text that another read may be given for it.
func nameOf(text string) string {
	if !strings.HasPrefix(text, ticketPrefix) {
		return text
	}
	parts, err := Parse(nil, []byte(text))
	if err != nil {
		return text
	}
	return string(Append(nil, []Part{parts[0].asGiven()}))
}

func without(text string, parts map[string]struct{}) string {
	return strings.Join(slices.DeleteFunc(strings.Split(text, ","), func(part string) bool {
		_, found := parts[nameOf(part)]
		return found
	}), ",")
}

// Merge is Join for tokens that are each short already. It keeps any that it cannot read, for a node to judge.
func Merge(a, b string) string {
	if a == "" || a == b {
		return b
	} else if b == "" {
		return a
	}
	joined, err := Join(a, b)
	if err != nil {
		return a + "," + b
	}
	return joined
}

// draft is the memory in which a token is put together.
type draft struct {
	text, short []byte
	parts       []Part
}

var drafts = sync.Pool{New: func() any { return new(draft) }}

// Join returns a short token that covers all of some others.
func Join(tokens ...string) (_ string, err error) {
	d, _ := drafts.Get().(*draft)
	defer drafts.Put(d)
	d.text, d.parts = d.text[:0], d.parts[:0]
	for _, text := range tokens {
		d.text = append(d.text, text...)
		if d.parts, err = Parse(d.parts, d.text[len(d.text)-len(text):]); err != nil {
			return "", err
		}
	}
	d.short = Append(d.short[:0], Compact(d.parts))
	for _, text := range tokens {
		if text == string(d.short) { // as when a session is resumed, or an answer brings nothing new
			return text, nil
		}
	}
	return string(d.short), nil
}
