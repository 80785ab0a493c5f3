// Package trail works out, from the receipts that shards keep, whose writes the owner of a bucket has.
//
// A write can be in its shard's log, and yet never have reached the owner:
//
//  1. Shard 0 releases a bucket, and shard 1 takes it.
//  2. Shard 0 is restored to before that, and takes a write to the bucket.
//  3. Shard 0 releases the bucket again, perhaps at the same epoch. Nobody takes that release.
//
// So a release is carried only if receipts lead from it, take by take, to the owner. What a shard wrote before any other release may be gone.
// A missing record can make a carried release seem left behind, and never the reverse. See journal/receipts.md.
package trail

import (
	"cmp"
	"slices"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
)

// Book is the caller's number for one shard's handovers.
type Book int

// Line is a handover of one bucket.
type Line struct {
	Book    Book
	Epoch   keyspace.Epoch
	Taken   bool
	Receipt origin.Receipt
}

// Lines has those of each bucket, in any order.
type Lines map[keyspace.Bucket][]Line

// Add reads a book that was written when there were had buckets, of which a split may since have made more. Zero stands for as many as now.
func (all Lines) Add(book Book, handovers []origin.Handover, had, now int) {
	for _, h := range handovers {
		for _, bucket := range h.Buckets {
			for part := int(bucket); part < now; part += cmp.Or(had, now) {
				all[keyspace.Bucket(part)] = append(all[keyspace.Bucket(part)], Line{book, h.Epoch, h.Taken, h.Receipt})
			}
		}
	}
}

// rowsReceipts sets the receipts that stand for digests apart from those of freshet.release, which have 42 bits.
const rowsReceipts origin.Receipt = 1 << 42

// Handovers returns a shard's, and one more for each digest that it has of a bucket's rows. Those are all that a move
// under set-up format 5 has left, and equal rows prove as much as equal receipts.
func Handovers(o *origin.Ownership) []origin.Handover {
	all := slices.Clip(o.Handovers)
	add := func(bucket keyspace.Bucket, epoch keyspace.Epoch, taken bool, rows origin.RowsDigest) {
		if rows != 0 {
			all = append(all, origin.Handover{Buckets: keyspace.Buckets{bucket}, Epoch: epoch, Taken: taken, Receipt: rowsReceipts + origin.Receipt(rows)})
		}
	}
	for _, c := range o.Claims {
		add(c.Bucket, c.Epoch, c.Owned, c.Rows)
		add(c.Bucket, c.LastTaken, true, c.LastRows)
	}
	return all
}

// Verdict is what the lines of one bucket show.
type Verdict struct {
	// Behind has the epoch below which a shard's writes may be missing from the owner's rows. It has no entry if none may.
	Behind map[Book]keyspace.Epoch
	// Unfounded is the epoch of a take that the owner's rows came by, and whose release no book has. It is zero if there is none.
	Unfounded keyspace.Epoch
}

// Follow judges one bucket's lines, given its owner and the epoch of that one's claim.
func Follow(lines []Line, owner Book, claimed keyspace.Epoch) Verdict {
	w := walk{lines: slices.Clone(lines), carried: map[release]bool{}, behind: map[Book]keyspace.Epoch{}}
	slices.SortFunc(w.lines, func(a, b Line) int { return cmp.Compare(b.Epoch, a.Epoch) })
	w.follow(owner, claimed+1)
	return Verdict{w.leftBehind(), w.unfounded}
}

type release struct {
	book  Book
	epoch keyspace.Epoch
}

type walk struct {
	// lines has the latest first.
	lines     []Line
	carried   map[release]bool
	behind    map[Book]keyspace.Epoch
	unfounded keyspace.Epoch
}

// follow marks the releases that have led to the rows which a shard had just before an epoch.
func (w *walk) follow(book Book, before keyspace.Epoch) {
	last := slices.IndexFunc(w.lines, func(l Line) bool { return l.Book == book && l.Epoch < before })
	if last < 0 {
		return // The shard has had the bucket from the start, or has seized it.
	}
	epoch := w.lines[last].Epoch
	if !w.lines[last].Taken {
		w.carry(release{book, epoch}) // The shard has seized back its own rows. With other rows, it would have recorded a blank take.
		return
	}
	founded := false
	for _, take := range w.lines {
		if take.Book != book || take.Epoch != epoch || take.Receipt == origin.Blank {
			continue
		}
		for _, given := range w.lines {
			if !given.Taken && given.Epoch == epoch-1 && given.Receipt == take.Receipt {
				founded = true
				w.carry(release{given.Book, given.Epoch})
			}
		}
	}
	if !founded {
		w.unfounded = max(w.unfounded, epoch)
	}
}

func (w *walk) carry(r release) {
	if !w.carried[r] {
		w.carried[r] = true
		w.follow(r.book, r.epoch)
		if elsewhere := w.unrecordedReturn(r); elsewhere != 0 {
			w.behind[r.book] = max(w.behind[r.book], elsewhere)
		}
	}
}

// unrecordedReturn returns an epoch at which another shard had the bucket, if it then came to a release's shard by a take that left no line.
// Only a release with a blank receipt can follow such a take, which has also overwritten that shard's release before it.
func (w *walk) unrecordedReturn(r release) keyspace.Epoch {
	if !slices.Contains(w.lines, Line{Book: r.book, Epoch: r.epoch, Receipt: origin.Blank}) {
		return 0
	}
	last := slices.IndexFunc(w.lines, func(l Line) bool { return l.Epoch < r.epoch })
	if last < 0 || slices.ContainsFunc(w.lines, func(l Line) bool { return l.Book == r.book && l.Epoch == w.lines[last].Epoch }) {
		return 0
	}
	return w.lines[last].Epoch
}

// leftBehind returns the epoch of each book's last release that is not carried. One that a shard has forgotten came before its book's first line.
func (w *walk) leftBehind() map[Book]keyspace.Epoch {
	type summary struct {
		first    keyspace.Epoch
		receipts int
		blank    bool
	}
	behind, books := w.behind, map[Book]summary{}
	for _, l := range w.lines {
		if !l.Taken && !w.carried[release{l.Book, l.Epoch}] {
			behind[l.Book] = max(behind[l.Book], l.Epoch)
		}
		s := books[l.Book]
		s.first, s.blank = l.Epoch, s.blank || l.Receipt == origin.Blank
		if l.Receipt < rowsReceipts {
			s.receipts++
		}
		books[l.Book] = s
	}
	for book, s := range books {
		full := s.receipts >= origin.MaxHandovers
		// Under set-up format 5, the shard may have overwritten the very release that the trail lacks.
		overwritten := s.blank && w.unfounded != 0
		if full || overwritten {
			behind[book] = max(behind[book], s.first)
		}
	}
	return behind
}
