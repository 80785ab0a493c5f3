// Package saved writes a node's rows to files, one for each shard, and loads them into a later process.
//
// A file gives rows and a place in the log, and never a proof, a time, a route or a catalog. A row is stored only once the
// node has caught up from that place: see follow's load.go. Any subset of a file's rows is right, so a file that is torn,
// damaged, old or another's costs rows and never an answer.
//
// The package opens no file and reads no clock, so the simulator runs it too. A file is:
//
//	| magic | salt | header | rows | rows | ... | an empty block |
//
// Each block is its length and then its contents, sealed under a key from the salt and the node's secret. A node that has no
// secret seals under an empty one, which leaves a checksum.
package saved

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

const (
	magic       = "freshet saved rows 1\n"
	saltBytes   = 32
	lengthBytes = 4
	// maxBlockBytes is more than a block and one piece of a scan can hold.
	maxBlockBytes = 32 << 20
)

var (
	errNotOurs    = errors.New("it is not a file of saved rows")
	errUnreadable = errors.New("it is damaged, or was saved under another secret")
	errDamaged    = errors.New("a block is damaged")
	errTorn       = errors.New("it ends early")
)

// sealer numbers the blocks of one file, so that none can be moved, repeated or left out.
type sealer struct {
	aead   cipher.AEAD
	blocks uint64
}

func newSealer(secret string, salt []byte) (sealer, error) {
	key, err := hkdf.Key(sha256.New, []byte(secret), salt, magic, sha256.Size)
	if err != nil {
		return sealer{}, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return sealer{}, err
	}
	aead, err := cipher.NewGCM(block)
	return sealer{aead: aead}, err
}

func (s *sealer) nextNonce() []byte {
	s.blocks++
	return binary.LittleEndian.AppendUint64(make([]byte, 4, 12), s.blocks)
}

type blockWriter struct {
	sealer
	to      io.Writer
	written int64
}

func newBlockWriter(to io.Writer, secret string) (*blockWriter, error) {
	salt := make([]byte, saltBytes)
	rand.Read(salt)
	s, err := newSealer(secret, salt)
	if err != nil {
		return nil, err
	}
	n, err := to.Write(append([]byte(magic), salt...))
	return &blockWriter{sealer: s, to: to, written: int64(n)}, err
}

// write seals a block in scratch, which all files of a save share.
func (w *blockWriter) write(block []byte, scratch *[]byte) error {
	*scratch = binary.LittleEndian.AppendUint32((*scratch)[:0], uint32(len(block)+w.aead.Overhead()))
	*scratch = w.aead.Seal(*scratch, w.nextNonce(), block, nil)
	n, err := w.to.Write(*scratch)
	w.written += int64(n)
	return err
}

type blockReader struct {
	sealer
	from   io.Reader
	sealed []byte
}

// openBlocks returns the first block, if one of the secrets opens it.
func openBlocks(from io.Reader, secrets []string) (_ *blockReader, first []byte, err error) {
	r, start := &blockReader{from: from}, make([]byte, len(magic)+saltBytes)
	if err := r.fill(start); err != nil {
		return nil, nil, err
	} else if string(start[:len(magic)]) != magic {
		return nil, nil, errNotOurs
	} else if err := r.readSealed(); err != nil {
		return nil, nil, err
	}
	for _, secret := range secrets {
		if r.sealer, err = newSealer(secret, start[len(magic):]); err != nil {
			return nil, nil, err
		}
		if first, err = r.aead.Open(nil, r.nextNonce(), r.sealed, nil); err == nil {
			return r, first, nil
		}
	}
	return nil, nil, errUnreadable
}

// next returns a block, which is valid until the next call.
func (r *blockReader) next() ([]byte, error) {
	if err := r.readSealed(); err != nil {
		return nil, err
	}
	block, err := r.aead.Open(r.sealed[:0], r.nextNonce(), r.sealed, nil)
	if err != nil {
		return nil, errDamaged
	}
	return block, nil
}

func (r *blockReader) readSealed() error {
	var length [lengthBytes]byte
	if err := r.fill(length[:]); err != nil {
		return err
	}
	size := int(binary.LittleEndian.Uint32(length[:]))
	if size > maxBlockBytes {
		return errDamaged
	}
	r.sealed = slices.Grow(r.sealed[:0], size)[:size]
	return r.fill(r.sealed)
}

func (r *blockReader) fill(into []byte) error {
	_, err := io.ReadFull(r.from, into)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errTorn
	} else if err != nil {
		return fmt.Errorf("it cannot be read: %w", err)
	}
	return nil
}
