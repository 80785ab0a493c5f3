package saved

import (
	"errors"
	"io"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/cache/follow"
	"github.com/freshet/freshet/internal/cluster/codec"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/protocol"
)

// Load brings one shard's file into a cache, while the node serves.
type Load struct {
	follow.Tally
	// Err says why the load ended before the file did.
	Err error

	cache  *cache.Cache
	header *header
	rows   rowReader
	// waiting are the rows of the last block that the cache has yet to take.
	waiting []follow.SavedRow
}

// Progress is what a step of a load came to.
type Progress uint8

const (
	// Stored says that rows were taken, and the next step may follow at once.
	Stored Progress = iota
	// CatchingUp says that the node has yet to learn what has changed.
	CatchingUp
	// Ended says that there is nothing more to do.
	Ended
)

// Open reads a file's header, and fails with the reason if the file is not one that the node may load.
func Open(from io.Reader, owner Owner, shard keyspace.Shard, wall time.Time) (*Load, error) {
	blocks, first, err := openBlocks(from, owner.Secrets)
	if err != nil {
		return nil, err
	}
	h, err := parseHeader(first, owner, shard, wall)
	if err != nil {
		return nil, err
	}
	return &Load{header: h, rows: rowReader{blocks: blocks}}, nil
}

// Times says when the file's place was taken, and when the file expires.
func (l *Load) Times() (written, expires time.Time) { return l.header.Written, l.header.Expires }

// Drops returns those that the file's rows came after. It must follow Begin.
func (l *Load) Drops() protocol.Drops { return l.header.Saved.Drops }

// Begin has a cache start to catch up. Steps must follow until the load has ended, or else Abandon.
//
// Of the file's drops, only those count that the node knew of when it started. Any other may have been forgotten, and its count used again.
func (l *Load) Begin(now clock.Instant, c *cache.Cache, dropsAtStart protocol.Drops) {
	l.cache, l.header.Saved.Drops = c, l.header.Saved.Drops.Within(dropsAtStart)
	c.BeginLoad(now, l.header.Shard, &l.header.Saved)
}

// Read reads the next block, if the last has been taken. Of a load's methods, only Read can wait for the disk.
func (l *Load) Read() {
	if len(l.waiting) == 0 && l.Err == nil {
		l.waiting, l.Err = l.rows.next()
	}
}

// Store offers the rows that have been read to the cache.
func (l *Load) Store(now clock.Instant) Progress {
	if len(l.waiting) == 0 {
		l.Abandon(l.Err)
		return Ended
	}
	count, abandoned := l.cache.TakeSaved(now, l.header.Shard, l.waiting, &l.Tally)
	l.waiting = l.waiting[count:]
	switch {
	case abandoned != "":
		l.Abandon(errors.New(abandoned))
		return Ended
	case len(l.waiting) > 0:
		return CatchingUp
	}
	return Stored
}

// Abandon ends the load.
func (l *Load) Abandon(why error) {
	l.Err = why
	l.cache.EndLoad(l.header.Shard, &l.header.Saved, why == nil)
}

type rowReader struct {
	blocks  *blockReader
	decoder codec.Decoder
	rows    []follow.SavedRow
}

// next returns the rows of a block, which are valid until the next call. At the file's end there are none.
func (r *rowReader) next() ([]follow.SavedRow, error) {
	block, err := r.blocks.next()
	if err != nil {
		return nil, err
	}
	r.rows = r.rows[:0]
	for r.decoder.Reset(block); r.decoder.More(); {
		r.rows = append(r.rows, follow.SavedRow{})
		row := &r.rows[len(r.rows)-1]
		if rowCodec.Decode(&r.decoder, row) != nil || row.Key == "" || len(row.Key) > keyspace.MaxKeyBytes {
			return nil, errDamaged
		}
	}
	return r.rows, nil
}
