package wire

import (
	"bytes"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/watching"
)

func FuzzACallIsRefusedOrWrittenBackTheSame(f *testing.F) {
	entries := []watching.Entry{{ID: 7, Key: []byte("trips:42"), Token: []byte("f1"), Digest: watching.DigestOf(nil)}, {ID: 6, Remove: true}}
	body := AppendWatch(nil, entries)[HeaderBytes:]
	if parsed, err := ParseWatch(body); err != nil || len(parsed) != 2 || string(parsed[0].Token) != "f1" || !parsed[1].Remove {
		f.Fatalf("got %v, %v", parsed, err)
	}
	for end := range len(body) + 1 {
		f.Add(body[:end])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		if entries, err := ParseWatch(body); err == nil && !bytes.Equal(AppendWatch(nil, entries)[HeaderBytes:], body) {
			t.Errorf("%x was read as %v", body, entries)
		}
	})
}

func FuzzChangesAreRefusedOrWrittenBackTheSame(f *testing.F) {
	event := watching.Event{ID: 7, Status: read.Found, Token: []byte("f1"), Text: []byte("{}"), Digest: watching.DigestOf([]byte("{}"))}
	body := AppendChanges(nil, time.Second, AppendEvent(nil, &event))[HeaderBytes:]
	if lease, parsed, err := ParseChanges(body, nil); err != nil || lease != time.Second || len(parsed) != 1 || string(parsed[0].Text) != "{}" {
		f.Fatalf("got %v, %v, %v", lease, parsed, err)
	}
	for end := range len(body) + 1 {
		f.Add(body[:end])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		lease, events, err := ParseChanges(body, nil)
		var again []byte
		for i := range events {
			again = AppendEvent(again, &events[i])
		}
		if err == nil && !bytes.Equal(AppendChanges(nil, lease, again)[HeaderBytes:], body) {
			t.Errorf("%x was read as %v and %v", body, lease, events)
		}
	})
}
