package token

import (
	"bytes"
	"cmp"
	"slices"
)

// MaxParts is the most that Compact may leave of a token for a store of so many shards. A session
// needs one or two for each incarnation of a primary that it has met since its last read.
func MaxParts(shards int) int { return 128 + 16*shards }

// Compact shortens parts in place, to a sorted list that asks for at least as much. Past
// CompactBytes it trades keys for whole shards, where that saves the most first.
//
// Parts of different stores, databases, timelines or incarnations never merge: only a node knows how those compare.
func Compact(parts []Part) []Part {
	if len(parts) < 2 {
		return parts
	}
	slices.SortFunc(parts, func(a, b Part) int {
		if order := compareLogs(&a, &b); order != 0 {
			return order
		}
		return bytes.Compare(a.Key, b.Key)
	})
	if parts = dropCovered(parts); surelyShort(parts) {
		return parts
	}
	for excess := length(parts) - CompactBytes; excess > 0; {
		longest := longestLog(parts)
		if longest < 2 {
			return dropKeys(parts, excess)
		}
		parts, excess = foldLogs(parts, longest, excess)
	}
	return parts
}

// foldLogs makes one part of each log that has count of them, for as long as there is an excess,
// and returns what is left of that. A pass for each log would take milliseconds on an odd token.
func foldLogs(parts []Part, count, excess int) ([]Part, int) {
	kept := parts[:0]
	for len(parts) > 0 {
		log := firstLog(parts)
		if parts = parts[len(log):]; len(log) == count && excess > 0 {
			excess -= length(log)
			for _, part := range log[1:] {
				log[0].raise(part)
			}
			log, log[0].Key = log[:1], nil
			excess += length(log)
		}
		kept = append(kept, log...)
	}
	return kept, excess
}

// dropCovered relies on the order: in each log, the shard's part comes before those of keys.
func dropCovered(parts []Part) []Part {
	kept := parts[:0]
	first := 0 // where in kept the current log starts
	for _, part := range parts {
		switch last := len(kept) - 1; {
		case last < 0 || !sameLog(kept[last], part):
			first = len(kept)
			kept = append(kept, part)
		case bytes.Equal(kept[last].Key, part.Key):
			kept[last].raise(part)
		case len(kept[first].Key) > 0 || kept[first].Epoch < part.Epoch || kept[first].Position.LSN < part.Position.LSN:
			kept = append(kept, part)
		}
	}
	return kept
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
	_, first := a.fields()
	_, second := b.fields()
	// Timeline 0 wraps round, so that an open part stays last, where freshet.token puts it.
	return cmp.Or(cmp.Compare(a.Position.Timeline-1, b.Position.Timeline-1), cmp.Compare(first, second), cmp.Compare(a.Badge, b.Badge), cmp.Compare(a.Database, b.Database))
}

func sameLog(a, b Part) bool { return compareLogs(&a, &b) == 0 }

func (p *Part) raise(to Part) {
	p.Epoch = max(p.Epoch, to.Epoch)
	p.Position.LSN = max(p.Position.LSN, to.Position.LSN)
}

// firstLog returns the leading parts that are of one log.
func firstLog(parts []Part) []Part {
	end := 1
	for end < len(parts) && sameLog(parts[0], parts[end]) {
		end++
	}
	return parts[:end]
}

// longestLog returns the most parts that any log has.
func longestLog(parts []Part) (most int) {
	for len(parts) > 0 {
		count := len(firstLog(parts))
		most, parts = max(most, count), parts[count:]
	}
	return most
}

// maxNumbersBytes is the longest that a part can be without its key, with the dot and comma around that.
const maxNumbersBytes = len("f1.65535.18446744073709551615.4294967295.ffffffffffffffff.,")

// surelyShort spares most tokens from being written twice, once to learn their length.
func surelyShort(parts []Part) bool {
	most := len(parts) * maxNumbersBytes
	for i := range parts {
		most += len(parts[i].Key)
	}
	return most <= CompactBytes
}

// length is that of the parts' text.
func length(parts []Part) int {
	var buffer [maxNumbersBytes + MaxEncodedKeyBytes]byte
	total := len(parts) - 1
	for _, part := range parts {
		total += len(part.appendTo(buffer[:0]))
	}
	return total
}
