package wire

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/watching"
)

// WatchVersion is Version for a client that needs watches. A node that has none refuses it, and would close the connection at a KindWatch.
const WatchVersion = "1+watch"

const (
	// KindWatch is a client's call on the connection's set of watches.
	KindWatch Kind = 20
	// KindChanges is the reply to the oldest unanswered call. A KindClock with that call's arrival comes just before it.
	KindChanges Kind = 21
)

const (
	addEntry, removeEntry = 0, 1

	digestBytes = len(watching.Digest{})
	leaseBytes  = 2
	// These are the sizes without keys, tokens and text.
	removeBytes = 1 + idBytes
	addBytes    = removeBytes + 2 + 2 + digestBytes
	eventBytes  = idBytes + 1 + 2 + 4 + digestBytes
)

// EntryBytes is what an entry adds to a call's frame.
func EntryBytes(e *watching.Entry) int {
	if e.Remove {
		return removeBytes
	}
	return addBytes + len(e.Key) + len(e.Token)
}

// AppendWatch appends a call's frame, which must not exceed MaxGetBytes. An ID has 32 bits on the wire.
func AppendWatch(dst []byte, entries []watching.Entry) []byte {
	size := 0
	for i := range entries {
		size += EntryBytes(&entries[i])
	}
	dst = appendHeader(dst, KindWatch, size)
	for i := range entries {
		e := &entries[i]
		if e.Remove {
			dst = binary.LittleEndian.AppendUint32(append(dst, removeEntry), uint32(e.ID))
			continue
		}
		dst = binary.LittleEndian.AppendUint32(append(dst, addEntry), uint32(e.ID))
		dst = binary.LittleEndian.AppendUint16(dst, uint16(len(e.Key)))
		dst = binary.LittleEndian.AppendUint16(dst, uint16(len(e.Token)))
		dst = append(append(append(dst, e.Digest[:]...), e.Key...), e.Token...)
	}
	return dst
}

// ParseWatch reads a call. It leaves keys and tokens for the cache to judge.
func ParseWatch(body []byte) (entries []watching.Entry, err error) {
	for len(body) > 0 {
		if len(body) < removeBytes || body[0] > removeEntry {
			return nil, malformed("watch")
		}
		e := watching.Entry{ID: watching.ID(binary.LittleEndian.Uint32(body[1:])), Remove: body[0] == removeEntry}
		if !e.Remove {
			if len(body) < addBytes {
				return nil, malformed("watch")
			}
			keyEnd := addBytes + int(binary.LittleEndian.Uint16(body[removeBytes:]))
			end := keyEnd + int(binary.LittleEndian.Uint16(body[removeBytes+2:]))
			if end > len(body) {
				return nil, malformed("watch")
			}
			e.Digest, e.Key, e.Token = watching.Digest(body[addBytes-digestBytes:]), body[addBytes:keyEnd:keyEnd], body[keyEnd:end:end]
		}
		entries, body = append(entries, e), body[EntryBytes(&e):]
	}
	return entries, nil
}

// AppendEvent appends one event for AppendChanges. It leaves out the key, which the client knows by the ID.
func AppendEvent(dst []byte, e *watching.Event) []byte {
	dst = append(binary.LittleEndian.AppendUint32(dst, uint32(e.ID)), byte(e.Status))
	dst = binary.LittleEndian.AppendUint16(dst, uint16(len(e.Token)))
	dst = binary.LittleEndian.AppendUint32(dst, uint32(len(e.Text)))
	return append(append(append(dst, e.Digest[:]...), e.Token...), e.Text...)
}

// AppendChanges appends a reply's frame. The lease counts from when the call was sent, and a negative one is sent as zero.
func AppendChanges(dst []byte, lease time.Duration, events []byte) []byte {
	dst = appendHeader(dst, KindChanges, leaseBytes+len(events))
	dst = binary.LittleEndian.AppendUint16(dst, uint16(min(max(lease.Milliseconds(), 0), math.MaxUint16)))
	return append(dst, events...)
}

// ParseChanges reads a reply, and appends its events to a list.
func ParseChanges(body []byte, events []watching.Event) (lease time.Duration, _ []watching.Event, err error) {
	if len(body) < leaseBytes {
		return 0, nil, malformed("changes")
	}
	lease, body = time.Duration(binary.LittleEndian.Uint16(body))*time.Millisecond, body[leaseBytes:]
	for len(body) > 0 {
		if len(body) < eventBytes || read.Status(body[idBytes]) > watching.Unchanged {
			return 0, nil, malformed("changes")
		}
		tokenEnd := eventBytes + int(binary.LittleEndian.Uint16(body[idBytes+1:]))
		end := tokenEnd + int(binary.LittleEndian.Uint32(body[idBytes+3:]))
		if end > len(body) || end < tokenEnd {
			return 0, nil, malformed("changes")
		}
		events = append(events, watching.Event{
			ID: watching.ID(binary.LittleEndian.Uint32(body)), Status: read.Status(body[idBytes]),
			Digest: watching.Digest(body[eventBytes-digestBytes:]), Token: body[eventBytes:tokenEnd:tokenEnd], Text: body[tokenEnd:end:end],
		})
		body = body[end:]
	}
	return lease, events, nil
}
