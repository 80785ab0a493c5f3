package peer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/freshet/freshet/internal/cluster/codec"
)

// After the handshake a connection carries frames: four bytes of length, and that much of a batch's
// encoded messages. A large batch takes several. A frame of no length is a heartbeat.
// The first frame has the sender's codec.Schema instead.
const (
	headerBytes = 4
	// continued is set in the length of all but a batch's last frame.
	continued = 1 << 31
	// maxBatchBytes is far above the largest commit that a keeper's log can hold.
	maxBatchBytes   = 512 << 20
	leastReadBuffer = 32 << 10
	// A buffer that ordinary batches fill is kept. Growing it again and again made a tenth of a busy node's garbage.
	keptReadBuffer = 2 * batchBytes
	reviewEvery    = 16
)

var encoders = sync.Pool{New: func() any { return &codec.Encoder{Buf: make([]byte, 0, codec.SpillBytes*5/4)} }}

func schemaFrame(schema codec.Schema) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(schema))), schema...)
}

// writeBatch calls write with each frame of a batch.
func writeBatch[M any](c *codec.Codec[M], batch []M, write func(frame []byte)) {
	e := encoders.Get().(*codec.Encoder)
	end := func(flags uint32) {
		binary.BigEndian.PutUint32(e.Buf, uint32(len(e.Buf)-headerBytes)|flags)
		write(e.Buf)
		e.Buf = e.Buf[:headerBytes]
	}
	e.Buf, e.Spill = append(e.Buf[:0], make([]byte, headerBytes)...), func() { end(continued) }
	for i := range batch {
		c.Encode(e, &batch[i])
	}
	end(0)
	e.Spill = nil
	if cap(e.Buf) <= 4*codec.SpillBytes {
		encoders.Put(e)
	}
}

// batchReader decodes batches where they lie in its buffer.
type batchReader[M any] struct {
	from  io.Reader
	codec codec.Reader[M]
	// discard is given the messages that are left out of their batches.
	discard func(M, codec.UnknownField)
	// The bytes of buffer from start on are unread.
	buffer []byte
	start  int
	// largest is the longest of the batches since the buffer's size was last reviewed.
	largest, batches int

	decoder codec.Decoder
	batch   []M
}

// begin reads the first frame.
func (r *batchReader[M]) begin(own *codec.Codec[M]) error {
	schema, err := r.nextEncoded()
	if err != nil {
		return err
	}
	r.codec, err = own.From(schema)
	if err != nil {
		return fmt.Errorf("%w: %w; %s", ErrRejected, err, upgradeInSteps)
	}
	return nil
}

// next returns a batch that is valid until the next call. It is empty for a heartbeat.
func (r *batchReader[M]) next() ([]M, error) {
	clear(r.batch)
	r.batch = r.batch[:0]
	if poisons {
		clear(r.buffer[:r.start])
	}
	if r.batches++; r.batches%reviewEvery == 0 {
		r.shrink()
	}
	encoded, err := r.nextEncoded()
	if err != nil {
		return nil, err
	}
	r.largest = max(r.largest, len(encoded))
	for r.decoder.Reset(encoded); r.decoder.More() && err == nil; {
		var message M
		r.batch = append(r.batch, message)
		last := len(r.batch) - 1
		err = r.codec.Decode(&r.decoder, &r.batch[last])
		if field, unknown := errors.AsType[codec.UnknownField](err); unknown {
			r.discard(r.batch[last], field)
			r.batch, err = slices.Delete(r.batch, last, last+1), nil
		}
	}
	return r.batch, err
}

// nextEncoded joins a batch's frames.
func (r *batchReader[M]) nextEncoded() ([]byte, error) {
	// Past start lie the first header, the joined bytes, and the later frames' headers.
	for joined, spent := 0, 0; ; {
		if err := r.await(spent + headerBytes); err != nil {
			return nil, err
		}
		header := binary.BigEndian.Uint32(r.buffer[r.start+spent:])
		length := int(header &^ continued)
		spent += headerBytes
		if spent+length > maxBatchBytes {
			return nil, fmt.Errorf("a batch is over the limit of %d MiB", maxBatchBytes>>20)
		}
		if err := r.await(spent + length); err != nil {
			return nil, err
		}
		unread := r.buffer[r.start:]
		if spent != headerBytes {
			copy(unread[headerBytes+joined:], unread[spent:spent+length])
		}
		joined, spent = joined+length, spent+length
		if header&continued == 0 {
			r.start += spent
			return unread[headerBytes:][:joined], nil
		}
	}
}

// await reads until so many bytes are unread.
func (r *batchReader[M]) await(bytes int) error {
	if unread := r.buffer[r.start:]; len(unread) < bytes && (len(unread) == 0 || r.start+bytes > cap(r.buffer)) {
		r.buffer, r.start = slices.Grow(append(r.buffer[:0], unread...), max(bytes, leastReadBuffer)-len(unread)), 0
	}
	for len(r.buffer)-r.start < bytes {
		n, err := r.from.Read(r.buffer[len(r.buffer):cap(r.buffer)])
		r.buffer = r.buffer[:len(r.buffer)+n]
		if err != nil {
			return err
		}
	}
	return nil
}

// shrink lets go of the memory that a burst needed.
func (r *batchReader[M]) shrink() {
	if cap(r.buffer) > max(4*r.largest, keptReadBuffer) {
		r.buffer, r.start, r.decoder, r.batch = slices.Clone(r.buffer[r.start:]), 0, codec.Decoder{}, nil
	}
	r.largest = 0
}
