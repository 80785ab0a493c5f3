package token_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/model/token"
)

func TestAWritersOldestPositionOutlastsAPartForItsWholeShard(t *testing.T) {
	const writer, reader = "f1.0.100001.3787152995.", "f1.0.100001.3787152994."
	var manyKeys []string
	for i := range 30 {
		key, _ := token.EncodeKey(nil, fmt.Append(nil, "trips:", i))
		manyKeys = append(manyKeys, fmt.Sprintf("%s%d0.%s", writer, 10+i, key))
	}
	for text, want := range map[string]string{
		writer + "300," + writer + "100," + writer + "200": writer + "100," + writer + "300",
		writer + "100.YQ," + writer + "300":                writer + "100," + writer + "300",
		writer + "100," + writer + "300.YQ":                writer + "100," + writer + "300.YQ",
		writer + "100.YQ," + writer + "300.YQ":             writer + "300.YQ",
		reader + "100," + reader + "300":                   reader + "300",
		strings.Join(manyKeys, ","):                        writer + "100," + writer + "390",
	} {
		got, err := token.Join(text)
		if again, _ := token.Join(got); err != nil || got != want || again != want {
			t.Errorf("%.100s gives %s and then %s (%v), want %s", text, got, again, err, want)
		}
	}
}

func TestOldestPositionsMakeNoLongTokenLonger(t *testing.T) {
	var held, highest string
	for lsn := range 3 {
		for shard := range 64 {
			part := fmt.Sprintf("f1.%d.100001.3787152995.%d00", shard, 1+lsn)
			if held = token.Merge(held, part); lsn == 2 {
				highest = token.Merge(highest, part)
			}
		}
	}
	if held != highest {
		t.Errorf("the token has %d bytes, want %d", len(held), len(highest))
	}
}
