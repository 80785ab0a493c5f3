package board

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/model/token"
)

func TestAScratchRemembersOnlyWhatItWouldWorkOutAgain(t *testing.T) {
	var many []string
	for shard := range partSetSize + 2 {
		many = append(many, fmt.Sprintf("f1.%d.1.1.a0", shard))
	}
	texts := []string{"", "f1.0.1.1.a0", "f1.0.1.1.b0", "f1.1.1.1.a0,f1.0.1.1.a0.YQ,f1.0.1.1.b0.YQ", "f1.0.1.1.a0,nonsense", strings.Join(many, ",")}
	var s Scratch
	random, text := rand.New(rand.NewPCG(1, 2)), ""
	for range 5000 {
		if random.IntN(4) == 0 {
			text = texts[random.IntN(len(texts))]
		}
		parts, err := token.Parse(nil, []byte(text))
		brought := []byte(text)
		if s.parse(brought) != (err == nil) {
			t.Fatalf("%q: the scratch disagrees with %v", text, err)
		}
		if clear(brought); err != nil { // the caller reuses its buffer
			continue
		}
		var kept []token.Part
		dropped, last := partSet(0), len(parts)-1-random.IntN(3)
		s.kept = s.kept[:0]
		for i := range parts {
			if i == last {
				dropped |= 1 << i
			} else {
				kept, s.kept = append(kept, parts[i]), append(s.kept, s.parsed[i])
			}
		}
		if got, want := s.appendRest(nil, dropped), AppendToken(nil, kept, []byte(text), len(kept) < len(parts)); string(got) != string(want) {
			t.Fatalf("%q without part %d gave %q, not %q", text, last, got, want)
		}
	}
}
