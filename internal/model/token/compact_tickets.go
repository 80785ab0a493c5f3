package token

import (
	"bytes"
	"cmp"
	"slices"
)

// TicketBytes is the length past which Compact gives up naming each transaction. It has room for about forty.
const TicketBytes = 4 * CompactBytes

// compactTickets is Compact for tickets alone. Nothing tells in which order two pending transactions commit, so neither can be dropped.
// Past CompactBytes they lose their keys, and past TicketBytes the oldest of each log become one part of kind Many.
func compactTickets(parts []Part) []Part {
	if len(parts) < 2 {
		return parts
	}
	parts = dropCoveredTickets(parts)
	if len(parts) < 2 || length(parts) <= CompactBytes {
		return parts
	}
	for i := range parts {
		parts[i].Key = nil
	}
	parts = dropCoveredTickets(parts)
	for most := longestLog(parts); length(parts) > TicketBytes; {
		if most <= 1 {
			return foldTicketEpochs(parts)
		}
		most = min(most/2, 16)
		parts = dropCoveredTickets(foldTickets(parts, most))
	}
	return parts
}

// dropCoveredTickets also sorts the rest by their marks.
func dropCoveredTickets(parts []Part) []Part {
	slices.SortFunc(parts, func(a, b Part) int {
		if order := compareEras(&a, &b); order != 0 {
			return order
		}
		// A part can cover only those that come before it.
		if a.Mark() != b.Mark() {
			return cmp.Compare(a.Mark(), b.Mark())
		}
		return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(b.Oldest(), a.Oldest()),
			cmp.Compare(a.Kind, b.Kind), bytes.Compare(b.Key, a.Key), cmp.Compare(a.End, b.End))
	})
	kept := parts[:0]
	for len(parts) > 0 {
		era := leading(parts, sameEra)
		parts = parts[len(era):]
		for i := range era {
			if !coveredBy(&era[i], era[i+1:]) {
				kept = append(kept, era[i])
			}
		}
	}
	return kept
}

// coveredBy asks only the next few tickets and the last, so that an odd token takes no quadratic time.
func coveredBy(part *Part, later []Part) bool {
	const asked = 16
	for i := range min(len(later), asked) {
		if later[i].coversInEra(part) {
			return true
		}
	}
	return len(later) > asked && later[len(later)-1].coversInEra(part)
}

// foldTickets leaves so many tickets of each era at most.
func foldTickets(parts []Part, most int) []Part {
	kept := parts[:0]
	for len(parts) > 0 {
		era := leading(parts, sameEra)
		parts = parts[len(era):]
		folded := max(1, len(era)+1-most)
		kept = append(append(kept, manyOf(era[:folded])), era[folded:]...)
	}
	return kept
}

// foldTicketEpochs does for tickets what foldEpochs does for positions.
func foldTicketEpochs(parts []Part) []Part {
	kept := parts[:0]
	for len(parts) > 0 {
		log := leading(parts, sameLog)
		parts = parts[len(log):]
		if len(log) <= 2 {
			kept = append(kept, log...)
			continue
		}
		oldest, newest := manyOf(log[:len(log)-1]), manyOf(log)
		newest.Epoch = log[len(log)-1].Epoch
		kept = append(kept, oldest, newest)
	}
	return kept
}

// manyOf returns a part that stands for some keyless tickets of one log, and for every transaction between them. It has the first one's epoch.
func manyOf(tickets []Part) Part {
	if len(tickets) == 1 {
		return tickets[0]
	}
	many, first := tickets[0], tickets[0].Oldest()
	for i := range tickets {
		p := &tickets[i]
		first, many.ID, many.Position.LSN = min(first, p.Oldest()), max(many.ID, p.ID), max(many.Mark(), p.Mark())
	}
	many.Kind, many.First, many.End = Many, first, 0
	if first == many.ID {
		many.Kind, many.First = Pending, 0
	}
	return many
}
