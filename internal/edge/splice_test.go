package edge

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/freshet/freshet/internal/wire"
)

// spliceThrough is converse with a socket that takes as much of each offer as take says.
func (h *harness) spliceThrough(input []byte, take func(parts [3][]byte) int) (output []byte) {
	s := h.detachedSession()
	s.offer = func(parts [3][]byte) int {
		taken := take(parts)
		output = append(output, slices.Concat(parts[:]...)[:taken]...)
		return taken
	}
	h.converseOn(s, input, len(input), &output)
	return output
}

func TestASplicedReplyIsTheSameWhereverTheSocketCutsIt(t *testing.T) {
	h, random := newHarness(t, Options{}), rand.New(rand.NewPCG(1, 1))
	for _, input := range [][]byte{
		encode("GET hit:1", "GET wide:1", "FCALL_RO get 1 wide:2 t", "GET wide:3", "PING", "MGET wide:4 hit:2", "GET wide:5"),
		encode("GET wide:1", "GET miss:1", "GET wide:2", "MGET wide:3 bad:1"),
		slices.Concat(wire.AppendUpgrade(nil, ""), getFrame(1, "wide:1"), getFrame(2, "miss:1"), getFrame(3, "wide:2"), getFrame(4, "hit:1")),
	} {
		want := h.converse(input, len(input))
		for range 60 {
			var cuts []int
			got := h.spliceThrough(input, func(parts [3][]byte) int {
				row, after := len(parts[0]), len(parts[0])+len(parts[1])
				end := after + len(parts[2])
				cut := []int{0, row, (row + after) / 2, after, end}[random.IntN(5)] + random.IntN(3) - 1
				cuts = append(cuts, min(max(cut, 0), end))
				return cuts[len(cuts)-1]
			})
			if len(cuts) == 0 || !bytes.Equal(got, want) {
				t.Fatalf("%q, cut at %v, gave %d bytes that differ from the %d wanted", input, cuts, len(got), len(want))
			}
		}
	}
}

func TestAFastClientOfLargeRowsLeavesOthersTheirTurn(t *testing.T) {
	h := newHarness(t, Options{})
	s := h.detachedSession()
	s.offer = func(parts [3][]byte) int { return len(parts[0]) + len(parts[1]) + len(parts[2]) }
	s.step(1, encode(slices.Repeat([]string{"GET big:1"}, 10)...))
	if s.markSent(0); h.tries.Load() != 1 || !s.canResume() {
		t.Errorf("one step sent %d rows of 1 MiB, and can resume: %v", h.tries.Load(), s.canResume())
	}
}

func TestLargeRowsReachAClientThatFallsBehind(t *testing.T) {
	onBothLinks(t, Options{}, func(_ *testing.T, h *harness) {
		var requests, wants []string
		for i := range 64 { // more than the sockets hold
			key := "wide:" + strconv.Itoa(i)
			requests, wants = append(requests, "GET "+key), append(wants, string(wideRow(nil, []byte(key))))
		}
		c := h.dial()
		c.send(requests...)
		h.eventually("the first run", func(s Stats) bool { return s.Requests > 0 })
		h.dial().check("GET wide:other", string(wideRow(nil, []byte("wide:other"))))
		c.expect(wants...)
	})
}
