package saved

import (
	"encoding/json"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/cache/follow"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/cluster/codec"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/protocol"
)

const (
	// The blocks that a save is filling take about bufferBytes together.
	bufferBytes                 = 8 << 20
	smallestBlock, largestBlock = 16 << 10, 128 << 10
)

// NoPlace says why a shard cannot be saved just now. Its earlier file is still good.
type NoPlace string

func (p NoPlace) Error() string { return string(p) }

// Save writes every shard's file in one scan of the memory, while the node serves. It holds no lock while it writes.
type Save struct {
	// Files is indexed by shard.
	Files []File

	cache *cache.Cache
	// savings has nil for a shard that has no file.
	savings    []*follow.Saving
	blockBytes int
	// taken counts the parts of the memory that scanners have begun.
	taken atomic.Int64
}

// File is what a Save has done for one shard.
type File struct {
	Rows, Bytes int64
	// Drops are those that the rows came after.
	Drops protocol.Drops
	// Err says why the file must not replace the earlier one.
	Err error

	// mu guards the file while scanners run.
	mu     sync.Mutex
	blocks *blockWriter
}

// BeginSave takes each shard's place.
func BeginSave(c *cache.Cache) *Save {
	savings, whyNot := c.BeginSave()
	s := &Save{Files: make([]File, len(savings)), cache: c, savings: savings}
	s.blockBytes = min(max(bufferBytes/max(1, len(savings)), smallestBlock), largestBlock)
	for i := range savings {
		if savings[i] == nil {
			s.Files[i].Err = NoPlace(whyNot[i])
		}
	}
	return s
}

// LacksPlace reports whether some shard cannot be saved just now.
func (s *Save) LacksPlace() bool { return slices.Contains(s.savings, nil) }

// Create begins the file of each shard that has a place.
func (s *Save) Create(owner Owner, written, expires time.Time, create func(keyspace.Shard) (io.Writer, error)) {
	for i, saving := range s.savings {
		if saving == nil {
			continue
		}
		h := header{Cluster: owner.Cluster, Release: owner.Release, Rows: string(rowCodec.Schema), Shard: keyspace.Shard(i),
			Written: written, Expires: expires, Saved: saving.Saved}
		s.Files[i].Drops = saving.Drops
		if s.Files[i].Err = s.Files[i].begin(&h, owner.Secrets[0], create); s.Files[i].Err != nil {
			s.savings[i] = nil
		}
	}
}

func (f *File) begin(h *header, secret string, create func(keyspace.Shard) (io.Writer, error)) error {
	block, err := json.Marshal(h)
	if err != nil {
		return err
	}
	to, err := create(h.Shard)
	if err != nil {
		return err
	}
	if f.blocks, err = newBlockWriter(to, secret); err != nil {
		return err
	}
	return f.blocks.write(block, new([]byte))
}

// write adds a block, unless the file has failed. It reports whether the file is still good.
func (f *File) write(block []byte, rows int64, scratch *[]byte) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.Err == nil {
		f.Err = f.blocks.write(block, scratch)
		f.Rows, f.Bytes = f.Rows+rows, f.blocks.written
	}
	return f.Err == nil
}

// Scanner does a Save's work, one part of the memory after another. Several may share it, each on a goroutine of its own.
type Scanner struct {
	save *Save
	// savings has nil for a shard that has failed.
	savings []*follow.Saving
	// The part in hand is left to scan from cursor to end.
	cursor, end memory.Cursor
	pending     []pendingBlock
	scratch     []byte
}

type pendingBlock struct {
	codec.Encoder
	rows int64
	// fullAt is the size at which it is written.
	fullAt int
}

// Scanner must follow Create.
func (s *Save) Scanner() *Scanner {
	sc := &Scanner{save: s, savings: slices.Clone(s.savings), pending: make([]pendingBlock, len(s.savings))}
	for i := range sc.pending {
		// Shards' blocks fill at one pace, and would otherwise all be written at once.
		sc.pending[i].fullAt = max(1, s.blockBytes*(i+1)/len(sc.pending))
	}
	return sc
}

// Step scans one piece of the memory, in about a tenth of a millisecond, and returns how many bytes of rows it took.
func (sc *Scanner) Step() (taken int64, done bool) {
	taken, more := sc.scanPiece()
	done = !more
	anyLeft := false
	for i, saving := range sc.savings {
		if saving == nil {
			continue
		}
		block := &sc.pending[i]
		if size := len(block.Buf); size >= block.fullAt || (done && size > 0) {
			if !sc.save.Files[i].write(block.Buf, block.rows, &sc.scratch) {
				sc.savings[i] = nil
			}
			block.Buf, block.rows, block.fullAt = block.Buf[:0], 0, sc.save.blockBytes
		}
		anyLeft = anyLeft || sc.savings[i] != nil
	}
	return taken, done || !anyLeft
}

func (sc *Scanner) scanPiece() (taken int64, more bool) {
	if sc.cursor >= sc.end && !sc.takePart() {
		return 0, false
	}
	sc.cursor, _ = sc.save.cache.ScanSaved(sc.savings, sc.cursor, func(shard keyspace.Shard, row *follow.SavedRow) {
		rowCodec.Encode(&sc.pending[shard].Encoder, row)
		sc.pending[shard].rows++
		taken += int64(len(row.Key) + len(row.Row))
	})
	return taken, sc.cursor < sc.end || sc.takePart()
}

func (sc *Scanner) takePart() bool {
	part := int(sc.save.taken.Add(1) - 1)
	if part >= sc.save.cache.Parts() {
		return false
	}
	sc.cursor, sc.end = memory.StartOf(part), memory.StartOf(part+1)
	return true
}

// End completes the files, once every Scanner is done.
func (s *Save) End() {
	for i, saving := range s.savings {
		switch f := &s.Files[i]; {
		case f.Err != nil:
		case s.cache.SaveHolds(keyspace.Shard(i), saving):
			f.write(nil, 0, new([]byte))
		default:
			f.Err = NoPlace("the shard lost entries during the save")
		}
	}
}

// IsNoPlace reports whether a file's error is the shard's, and not the disk's.
func IsNoPlace(err error) bool {
	_, is := errors.AsType[NoPlace](err)
	return is
}
