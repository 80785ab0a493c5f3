package token

import "slices"

// Tickets do not merge by their numbers, so a session that writes and does not read would gather one for each write.
// But a ticket's mark lies past every commit that was acknowledged before it was asked for. Only the client knows that order.

// Write is a session's place in that order when a transaction is about to ask for its ticket. The zero Write replaces no ticket.
type Write struct{ acknowledged uint64 }

// acknowledgement is a transaction whose commit the session has seen succeed.
type acknowledgement struct {
	ticket Part
	// number counts them, from 1.
	number uint64
}

// maxAcknowledgements bounds what a session remembers. To forget one only leaves its ticket for a node to merge.
const maxAcknowledgements = 64

// BeginWrite must come before a transaction asks for its ticket.
func (s *Session) BeginWrite() Write {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held == nil {
		return Write{}
	}
	return Write{s.held.acknowledged}
}

// AddCommitted is Add for the token of one transaction whose plain COMMIT has succeeded. Its tickets replace
// those that came this way before BeginWrite. A prepared transaction's must go to Add, since another run may have committed it.
func (s *Session) AddCommitted(w Write, text string) error {
	parts, err := Parse(nil, []byte(text))
	if err != nil || len(parts) == 0 || !parts[0].IsTicket() {
		return s.Add(text)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.overflows(text) {
		return ErrTooLong
	}
	h := s.holdings()
	if len(h.joined)+len(text) >= CompactBytes { // Compact would give up the keys too late for the ticket to replace any other.
		for i := range parts {
			parts[i].Key = nil
		}
	}
	h.dropReplaced(w, parts)
	h.acknowledged++
	h.acknowledgements = append(h.acknowledgements[max(0, len(h.acknowledgements)+1-maxAcknowledgements):], acknowledgement{parts[0], h.acknowledged})
	s.hold(string(Append(nil, Compact(parts))))
	return nil
}

func (h *holdings) dropReplaced(w Write, by []Part) {
	replaced := func(held Part) bool {
		cameBefore := func(a acknowledgement) bool {
			return a.number <= w.acknowledged && a.ticket.ID == held.ID && sameLog(a.ticket, held)
		}
		return held.Kind != Many && slices.ContainsFunc(by, func(p Part) bool { return p.MayReplace(&held) }) &&
			slices.ContainsFunc(h.acknowledgements, cameBefore)
	}
	for i, l := range h.layers {
		if parts, err := Parse(nil, []byte(l.text)); err == nil && slices.ContainsFunc(parts, replaced) {
			h.layers[i].text = string(Append(nil, slices.DeleteFunc(parts, replaced)))
		}
	}
}
