package token

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

// A lost part would otherwise come back for as long as a user's requests overlap:
//
//  1. One request is told of the loss, and its response leaves the part out.
//  2. A poll of another shard was sent with the part, and its response has it.
//
// So tokens that pass over HTTP have a note of each part that was reported. In place of a store it names a digest of that part.
const reported = CaughtUp + 1

// reportOf returns the incarnation of a part's note.
func reportOf(part Part) Incarnation {
	part = part.asGiven()
	digest := Incarnation(xxhash.Sum64(part.appendTo(nil)) % (1 << (incarnationBits - sourceBits)))
	return IncarnationOf(0) | digest<<sourceBits | Incarnation(reported)
}

// noteReported notes the parts that a report of a loss has taken out of a token.
func (h *holdings) noteReported(sent string, next []byte) {
	before, _ := Parse(nil, []byte(sent)) // A node has read the first, and written the second.
	after, _ := Parse(nil, next)
	for _, part := range before {
		// The note is for the position under any key, unless the token still has it under one.
		if !slices.ContainsFunc(after, func(kept Part) bool { return sameEra(kept, part) && kept.spelledLSN() == part.spelledLSN() }) {
			part.Key = nil
		}
		if name := reportOf(part); !part.Open() && !slices.ContainsFunc(after, func(kept Part) bool { return reportOf(kept) == name }) {
			h.addNotes(newNote(name, time.Now()))
		}
	}
}

// IsReport reports whether a part is the note of a loss that was reported.
func (p *Part) IsReport() bool { return p.IsNote() && isReport(*p) }

func isReport(note Part) bool { return note.source() == reported }

// openReported makes each part that was reported an open one, which asks for all that has survived, and is never lost.
func (h *holdings) openReported() {
	if !slices.ContainsFunc(h.notes, isReport) {
		return
	}
	for i, l := range h.layers {
		parts, err := Parse(nil, []byte(l.text))
		for j, part := range parts {
			keyless := part
			keyless.Key = nil
			names := []Incarnation{reportOf(part), reportOf(keyless)}
			if slices.ContainsFunc(h.notes, func(note Part) bool { return slices.Contains(names, note.Incarnation) }) {
				parts[j].MakeOpen()
			}
		}
		if err == nil {
			h.layers[i].text = string(Append(nil, Compact(parts)))
		}
	}
	h.join()
}
