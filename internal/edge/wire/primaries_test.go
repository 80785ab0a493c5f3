package wire

import (
	"bytes"
	"testing"

	"github.com/freshet/freshet/internal/model/token"
)

func FuzzPrimaries(f *testing.F) {
	f.Add(AppendPrimaries(nil, []token.Primary{{Shard: 3, Incarnation: token.IncarnationOf(7), Timeline: 2, Proved: true}, {Shard: 300}})[HeaderBytes:])
	f.Add([]byte{1, 2, 3})
	f.Fuzz(func(t *testing.T, body []byte) {
		primaries, err := ParsePrimaries(body)
		if whole := len(body)%primaryBytes == 0; whole != (err == nil) {
			t.Fatalf("%x gave %v", body, err)
		}
		body = bytes.Clone(body)
		for at := primaryProvedAt; at < len(body); at += primaryBytes {
			body[at] = min(body[at], 1)
		}
		if again := AppendPrimaries(nil, primaries)[HeaderBytes:]; err == nil && !bytes.Equal(again, body) {
			t.Errorf("%x came back as %x", body, again)
		}
	})
}
