package wire

import (
	"bytes"
	"testing"

	"github.com/freshet/freshet/internal/model/token"
)

func FuzzPrimaries(f *testing.F) {
	f.Add(AppendPrimaries(nil, []token.Primary{{Shard: 3, Incarnation: token.IncarnationOf(7)}, {Shard: 300}})[HeaderBytes:])
	f.Add([]byte{1, 2, 3})
	f.Fuzz(func(t *testing.T, body []byte) {
		primaries, err := ParsePrimaries(body)
		if whole := len(body)%primaryBytes == 0; whole != (err == nil) {
			t.Fatalf("%x gave %v", body, err)
		}
		if again := AppendPrimaries(nil, primaries)[HeaderBytes:]; err == nil && !bytes.Equal(again, body) {
			t.Errorf("%x came back as %x", body, again)
		}
	})
}
