package token

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/freshet/freshet/internal/model/keyspace"
)

// MaxParts is the most that Compact may leave of a token for a store of so many shards. A session
// needs one or two for each incarnation of a primary that it has met since its last read.
func MaxParts(shards int) int { return 128 + 16*shards }

// Compact shortens parts in place, to a sorted list that asks for at least as much. Past
// CompactBytes it trades keys for whole shards, where that saves the most first.
//
// Parts of different stores, databases, timelines or incarnations never merge: only a node knows how those compare.
// Nor do a log's oldest and newest epoch: one tells a node of the seizures since, and the other of the moves before.
// A writer's part for a whole shard keeps the oldest position that it covers beside it, as long as there is room.
//
// Tickets come last, and have rules and room of their own: see compactTickets.
func Compact(parts []Part) []Part {
	if len(parts) < 2 || sortLoners(parts) {
		return parts
	}
	return compactAny(parts)
}

func compactAny(parts []Part) []Part {
	positions := 0
	for i := range parts {
		if !parts[i].IsTicket() {
			parts[i], parts[positions] = parts[positions], parts[i]
			positions++
		}
	}
	tickets := compactTickets(parts[positions:])
	return append(compactPositions(parts[:positions]), tickets...)
}

// sortLoners is all of Compact for the usual token: a short one, in which no two positions are of one shard, nor two tickets.
// It reports false for any other, which it leaves as it was.
func sortLoners(parts []Part) bool {
	const most = 12
	if len(parts) > most {
		return false
	}
	var sections [most]section
	positionBytes, ticketBytes := -1, -1
	for i := range parts {
		if sections[i] = section(parts[i].Shard); parts[i].IsTicket() {
			sections[i] += ticketSections
			ticketBytes += 1 + parts[i].length()
		} else {
			positionBytes += 1 + parts[i].length()
		}
		if slices.Contains(sections[:i], sections[i]) {
			return false
		}
	}
	if max(positionBytes, ticketBytes) > CompactBytes {
		return false
	}
	for next := range parts {
		for i := next; i > 0 && sections[i] < sections[i-1]; i-- {
			sections[i], sections[i-1], parts[i], parts[i-1] = sections[i-1], sections[i], parts[i-1], parts[i]
		}
	}
	return true
}

func compactPositions(parts []Part) []Part {
	if len(parts) < 2 {
		return parts
	}
	slices.SortFunc(parts, func(a, b Part) int {
		if order := compareEras(&a, &b); order != 0 {
			return order
		}
		return bytes.Compare(a.Key, b.Key)
	})
	parts = dropCovered(foldEpochs(parts))
	for excess := length(parts) - CompactBytes; excess > 0; {
		longest := longestLog(parts)
		if longest < 2 {
			return dropKeys(parts, excess)
		}
		parts, excess = foldLogs(parts, longest, excess)
	}
	return parts
}

// foldEpochs makes two parts of each log that has more epochs than that, so that no number of moves lets a token grow.
func foldEpochs(parts []Part) []Part {
	kept := parts[:0]
	for len(parts) > 0 {
		log := leading(parts, sameLog)
		parts = parts[len(log):]
		oldest, newest := log[0], log[len(log)-1]
		if !slices.ContainsFunc(log, func(p Part) bool { return p.era() != oldest.era() && p.era() != newest.era() }) {
			kept = append(kept, log...)
			continue
		}
		for _, part := range log {
			if newest.raise(part); part.Epoch < newest.Epoch {
				oldest.reach(&part)
			}
		}
		oldest.Key, newest.Key = nil, nil
		kept = append(kept, oldest, newest)
	}
	return kept
}

// foldLogs makes one part of each era that has count of them, or two of a writer's with more, for as long as there is an excess,
// and returns what is left of that. A pass for each log would take milliseconds on an odd token.
func foldLogs(parts []Part, count, excess int) ([]Part, int) {
	kept := parts[:0]
	for len(parts) > 0 {
		log := leading(parts, sameEra)
		if parts = parts[len(log):]; len(log) == count && excess > 0 {
			excess -= length(log)
			oldest := oldestOf(log)
			for _, part := range log[1:] {
				log[0].raise(part)
			}
			if log[0].Key = nil; count > 2 && oldest.outlasts(&log[0]) {
				log = append(log[:0], oldest, log[0])
			} else {
				log = log[:1]
			}
			excess += length(log)
		}
		kept = append(kept, log...)
	}
	return kept, excess
}

// dropCovered relies on the order: in each era, the shard's part comes before those of keys.
func dropCovered(parts []Part) []Part {
	kept := parts[:0]
	for len(parts) > 0 {
		era := leading(parts, sameEra)
		parts = parts[len(era):]
		oldest, first := oldestOf(era), len(kept)
		kept = append(kept, era[0])
		for _, part := range era[1:] {
			switch last := &kept[len(kept)-1]; {
			case bytes.Equal(last.Key, part.Key):
				last.raise(part)
			case len(kept[first].Key) > 0 || kept[first].Epoch < part.Epoch || kept[first].spelledLSN() < part.spelledLSN():
				kept = append(kept, part)
			}
		}
		if oldest.outlasts(&kept[first]) {
			kept = slices.Insert(kept, first, oldest)
		}
	}
	return kept
}

// oldestOf returns an era's lowest position, for the whole shard.
func oldestOf(era []Part) Part {
	oldest := slices.MinFunc(era, func(a, b Part) int { return cmp.Compare(a.spelledLSN(), b.spelledLSN()) })
	oldest.Key = nil
	return oldest
}

// outlasts reports whether a writer's oldest part stays beside one for the whole shard that covers it. Under set-up format 5, a dump
// that is restored between the two leaves the Database as it was, so only the older one can tell a node of that loss.
func (p *Part) outlasts(cover *Part) bool {
	return p.Exact && !p.Open() && len(cover.Key) == 0 && p.spelledLSN() < cover.spelledLSN()
}

func dropKeys(parts []Part, excess int) []Part {
	for i := 0; i < len(parts) && excess > 0; i++ {
		if len(parts[i].Key) > 0 {
			excess -= 1 + len(parts[i].Key)
			parts[i].Key = nil
		}
	}
	return parts
}

func compareLogs(a, b *Part) int {
	if a.Shard != b.Shard {
		return cmp.Compare(a.Shard, b.Shard)
	}
	first, second := a.logField(), b.logField()
	// Timeline 0 wraps round, so that an open part stays last, where freshet.token puts it.
	return cmp.Or(cmp.Compare(a.Position.Timeline-1, b.Position.Timeline-1), cmp.Compare(first, second), cmp.Compare(a.Badge, b.Badge), cmp.Compare(a.Database, b.Database))
}

// logField tells runs apart, and the writers' parts of a run from the readers'.
func (p *Part) logField() uint64 {
	if p.IsTicket() {
		return uint64(p.Incarnation)
	}
	_, log := p.fields()
	return log
}

func sameLog(a, b Part) bool { return compareLogs(&a, &b) == 0 }

// An era is one epoch of one log. An open part is never lost, so of its epochs only the highest matters.
func (p *Part) era() keyspace.Epoch {
	if p.Open() {
		return 0
	}
	return p.Epoch
}

func compareEras(a, b *Part) int { return cmp.Or(compareLogs(a, b), cmp.Compare(a.era(), b.era())) }

func sameEra(a, b Part) bool { return compareEras(&a, &b) == 0 }

func (p *Part) raise(to Part) {
	p.Epoch = max(p.Epoch, to.Epoch)
	p.reach(&to)
}

// leading returns the first parts that are alike.
func leading(parts []Part, alike func(a, b Part) bool) []Part {
	end := 1
	for end < len(parts) && alike(parts[0], parts[end]) {
		end++
	}
	return parts[:end]
}

// longestLog returns the most parts that any era has.
func longestLog(parts []Part) (most int) {
	for len(parts) > 0 {
		count := len(leading(parts, sameEra))
		most, parts = max(most, count), parts[count:]
	}
	return most
}
