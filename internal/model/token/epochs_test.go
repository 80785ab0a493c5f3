package token_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/model/token"
)

func TestALogKeepsItsOldestAndNewestEpochApart(t *testing.T) {
	for text, want := range map[string]string{
		"f1.0.2.1.4.YQ,f1.0.1.1.5.YQ":                       "f1.0.1.1.5.YQ,f1.0.2.1.4.YQ",
		"f1.0.1.1.5.YQ,f1.0.2.1.6":                          "f1.0.1.1.5.YQ,f1.0.2.1.6",
		"f1.0.1.1.5.YQ,f1.0.2.1.6.Yg,f1.0.4.1.7.Yw":         "f1.0.1.1.6,f1.0.4.1.7",
		"f1.0.100000.2147483650.9,f1.0.200000.2147483650.6": "f1.0.200000.2147483650.9",
	} {
		if got, err := token.Join(text); err != nil || got != want {
			t.Errorf("%q became %q, %v; want %q", text, got, err, want)
		}
	}
}

func TestNoOrderOfMergesHidesASeizureOrLetsATokenGrow(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		var given []string
		held := ""
		for range 1 + random.IntN(60) {
			part := fmt.Sprintf("f1.%d.%d.1.%x%s", random.IntN(2), 1+random.IntN(9), 1+random.IntN(1<<20), []string{"", ".YQ", ".Yg"}[random.IntN(3)])
			given, held = append(given, part), token.Merge(held, part)
		}
		kept, _ := token.Parse(nil, []byte(held))
		if again, _ := token.Join(held); again != held || strings.Count(token.WithoutKeys(held), ",") > 3 {
			t.Fatalf("%q became %q", held, again)
		}
		parts, _ := token.Parse(nil, []byte(strings.Join(given, ",")))
		for i, part := range parts {
			covers := slices.DeleteFunc(slices.Clone(kept), func(k token.Part) bool {
				return k.Shard != part.Shard || k.Position.LSN < part.Position.LSN || len(k.Key) > 0 && string(k.Key) != string(part.Key)
			})
			if !slices.ContainsFunc(covers, func(k token.Part) bool { return k.Epoch <= part.Epoch }) || !slices.ContainsFunc(covers, func(k token.Part) bool { return k.Epoch >= part.Epoch }) {
				t.Fatalf("%q does not stand for %q", held, given[i])
			}
		}
	}
}

func TestAReportIsOfOneEpochOfAPosition(t *testing.T) {
	const elder, present = "f1.0.100001.2147483650.8", "f1.0.200001.2147483650.8"
	var s token.Session
	s.Return(token.Sent{}, elder+","+present)
	s.Forget(s.Begin(), []byte(present))
	s.Return(token.Sent{}, elder+","+present)
	if got := s.Text(); strings.Contains(got, elder) || !strings.Contains(got, present) {
		t.Errorf("an overlapping response left it with %q", got)
	}
}
