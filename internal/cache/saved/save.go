package saved

import (
	"encoding/json"
	"errors"
	"io"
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
	// stepPieces is how much of the memory a step scans, about a quarter of a millisecond's worth.
	stepPieces = 4
)

// NoPlace says why a shard cannot be saved just now. Its earlier file is still good.
type NoPlace string

func (p NoPlace) Error() string { return string(p) }

// Save writes every shard's file in one scan of the memory, while the node serves. It holds no lock while it writes.
type Save struct {
	// Files is indexed by shard.
	Files []File

	cache *cache.Cache
	// savings has nil for a shard that has failed.
	savings    []*follow.Saving
	cursor     memory.Cursor
	blockBytes int
	scratch    []byte
}

// File is what a Save has done for one shard.
type File struct {
	Rows, Bytes int64
	// Drops are those that the rows came after.
	Drops protocol.Drops
	// Err says why the file must not replace the earlier one.
	Err error

	blocks  *blockWriter
	pending codec.Encoder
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

// Create begins the file of each shard that has a place.
func (s *Save) Create(owner Owner, written, expires time.Time, create func(keyspace.Shard) (io.Writer, error)) {
	for i, saving := range s.savings {
		if saving == nil {
			continue
		}
		h := header{Cluster: owner.Cluster, Release: owner.Release, Rows: string(rowCodec.Schema), Shard: keyspace.Shard(i),
			Written: written, Expires: expires, Saved: saving.Saved}
		s.Files[i].Drops = saving.Drops
		s.note(i, s.begin(&s.Files[i], &h, owner.Secrets[0], create))
	}
}

func (s *Save) begin(f *File, h *header, secret string, create func(keyspace.Shard) (io.Writer, error)) error {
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
	return f.blocks.write(block, &s.scratch)
}

func (s *Save) note(shard int, err error) {
	if err != nil {
		s.savings[shard], s.Files[shard] = nil, File{Err: err}
	}
}

// Step does a little of the work, and returns how many bytes it wrote.
func (s *Save) Step() (written int64, done bool) {
	for piece := 0; piece < stepPieces && !done; piece++ {
		s.cursor, done = s.cache.ScanSaved(s.savings, s.cursor, func(shard keyspace.Shard, row *follow.SavedRow) {
			f := &s.Files[shard]
			rowCodec.Encode(&f.pending, row)
			f.Rows++
		})
	}
	anyLeft := false
	for i, saving := range s.savings {
		if saving == nil {
			continue
		}
		f := &s.Files[i]
		if size := len(f.pending.Buf); size >= s.blockBytes || (done && size > 0) {
			written += int64(size)
			s.note(i, s.flush(f))
		}
		if done && f.Err == nil {
			s.note(i, s.end(keyspace.Shard(i), f))
		}
		anyLeft = anyLeft || f.Err == nil
	}
	return written, done || !anyLeft
}

func (s *Save) flush(f *File) error {
	err := f.blocks.write(f.pending.Buf, &s.scratch)
	f.pending.Buf, f.Bytes = f.pending.Buf[:0], f.blocks.written
	return err
}

func (s *Save) end(shard keyspace.Shard, f *File) error {
	if !s.cache.SaveHolds(shard, s.savings[shard]) {
		return NoPlace("the shard lost entries during the save")
	}
	return s.flush(f)
}

// IsNoPlace reports whether a file's error is the shard's, and not the disk's.
func IsNoPlace(err error) bool {
	_, is := errors.AsType[NoPlace](err)
	return is
}
