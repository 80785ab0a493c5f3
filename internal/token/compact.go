package token

import (
	"bytes"
	"cmp"
	"slices"
)

// Compact shortens parts in place, to a sorted list that asks for at least as much. Past
// CompactBytes it trades keys for whole shards, where that saves the most first.
//
// Parts of different timelines or runs never merge: only a node knows how those compare.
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
		start, end := longestLog(parts)
		if end-start < 2 {
			return dropKeys(parts, excess)
		}
		excess -= length(parts[start:end])
		for _, part := range parts[start+1 : end] {
			parts[start].raise(part)
		}
		parts[start].Key = nil
		excess += length(parts[start : start+1])
		parts = slices.Delete(parts, start+1, end)
	}
	return parts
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
	return cmp.Or(cmp.Compare(a.Position.Timeline, b.Position.Timeline), cmp.Compare(first, second))
}

func sameLog(a, b Part) bool { return compareLogs(&a, &b) == 0 }

func (p *Part) raise(to Part) {
	p.Epoch = max(p.Epoch, to.Epoch)
	p.Position.LSN = max(p.Position.LSN, to.Position.LSN)
}

// longestLog finds the log with the most parts.
func longestLog(parts []Part) (start, end int) {
	from := 0
	for i := range parts {
		if !sameLog(parts[from], parts[i]) {
			from = i
		}
		if i+1-from > end-start {
			start, end = from, i+1
		}
	}
	return start, end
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
