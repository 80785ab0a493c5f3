package placement

import (
	"cmp"
	"slices"
	"sync"

	"github.com/freshet/freshet/internal/model/keyspace"
)

const (
	// dealtSeats bounds a deck's size. Higher seats share the hands of lower ones.
	dealtSeats = 256
	// turns is the most zones that take turns at keeping shards.
	turns = 3
)

// A deck deals shards to the seats of one Row, since there are too few shards for a hash to even out.
//
// A shard is offered to each seat in rising order, and a seat takes it from the last taker if it has fewer. So the
// shares are even for any number of seats, no seat's takings depend on a higher one, and no shard's on a later one.
type deck struct {
	salt uint64

	mu sync.Mutex
	// loads[n][seat] is what a seat has been dealt if n is the highest.
	loads [][]load
	hands []hand // by shard
}

// hand lists the seats that took a shard, in order: as its first keeper in the row, and as its second.
type hand [Owners][]int

type load struct {
	// first is counted for each turn as well, since a zone keeps only the shards of some turns.
	first, both int32
	firstInTurn [turns]int32
}

// seat makes room for a seat. It must not be called once dealing has begun.
func (d *deck) seat(seat uint16) {
	for len(d.loads) <= int(seat%dealtSeats) {
		d.loads = append(d.loads, nil)
	}
}

// claim is higher for a seat with more right to be the shard's nth keeper in this row, and 0 for one with none.
func (d *deck) claim(shard keyspace.Shard, nth int, seat uint16) int {
	if nth >= Owners {
		return 0
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for len(d.hands) <= int(shard) {
		d.hands = append(d.hands, d.deal(len(d.hands)))
	}
	return 1 + slices.Index(d.hands[shard][nth], int(seat%dealtSeats))
}

func (d *deck) deal(shard int) (h hand) {
	first, second, turn := 0, 0, shard%turns
	h[0] = []int{0}
	for seat := 1; seat < len(d.loads); seat++ {
		if d.loads[seat] == nil {
			d.loads[seat] = make([]load, seat+1)
		}
		loads := d.loads[seat]
		// Chance settles ties, or shards would come round to the same pairs of seats.
		lucky := mix(d.salt^mix(uint64(shard)<<16|uint64(seat)))%uint64(seat+1) == 0
		takes := func(order int) bool { return order < 0 || order == 0 && lucky }
		rival := seat // for second place
		if takes(loads[seat].compareAsFirst(loads[first], turn)) {
			first, rival = seat, first
			h.give(0, first)
		}
		if seat == 1 || takes(cmp.Compare(loads[rival].both, loads[second].both)) {
			second = rival
			h.give(1, second)
		}
		loads[first].first++
		loads[first].firstInTurn[turn]++
		loads[first].both++
		loads[second].both++
	}
	return h
}

func (h *hand) give(nth, seat int) {
	h[nth] = append(slices.DeleteFunc(h[nth], func(taker int) bool { return taker == seat }), seat)
}

func (l load) compareAsFirst(other load, turn int) int {
	return cmp.Or(cmp.Compare(l.first+l.firstInTurn[turn], other.first+other.firstInTurn[turn]), cmp.Compare(l.both, other.both))
}
