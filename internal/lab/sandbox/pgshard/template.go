package pgshard

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	mathrand "math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgbin"
)

// Template is a data directory as initdb leaves it. Copying one takes a tenth of initdb's processor time.
type Template struct {
	// member is never started.
	member *Member
}

// NewTemplate runs initdb in a new directory under parent, which lasts until this process ends.
func NewTemplate(ctx context.Context, parent string) (*Template, error) {
	install, err := pgbin.Find()
	if err != nil {
		return nil, err
	}
	s := &Shard{opts: Options{Password: rand.Text()}, install: install}
	dir, err := s.makeDataDir(parent, "freshet-template-")
	if err != nil {
		return nil, err
	}
	m := &Member{shard: s, DataDir: filepath.Join(dir, "data"), Log: filepath.Join(dir, "initdb.log")}
	if err := m.initdb(ctx); err != nil {
		return nil, errors.Join(err, s.removeData())
	}
	return &Template{member: m}, nil
}

func (t *Template) password() string { return t.member.shard.opts.Password }

// parent is the directory that has the template's own.
func (t *Template) parent() string { return filepath.Dir(filepath.Dir(t.member.DataDir)) }

// copyTo makes the data directory of a new database system.
func (t *Template) copyTo(ctx context.Context, dataDir string) error {
	if out, err := exec.CommandContext(ctx, "cp", "-a", t.member.DataDir, dataDir).CombinedOutput(); err != nil {
		return fmt.Errorf("copy the template: %w: %s", err, out)
	}
	// initdb, too, puts the time in the upper half.
	return setSystemID(dataDir, uint64(time.Now().Unix())<<32|uint64(mathrand.Uint32()))
}

// segmentIDOffset is that of xlp_sysid in the header of a WAL segment, which no checksum covers.
const segmentIDOffset = 24

// setSystemID rewrites the system id of a stopped server, for which PostgreSQL has no tool. The id
// begins the control file, and is repeated in each WAL segment. A server checks both as it starts.
func setSystemID(dataDir string, id uint64) error {
	path := filepath.Join(dataDir, "global", "pg_control")
	control, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	// The control file's length differs between releases. It ends with a checksum, and zeros follow.
	table := crc32.MakeTable(crc32.Castagnoli)
	end := max(len(bytes.TrimRight(control, "\x00"))-1, 0) &^ (crc32.Size - 1)
	if end == 0 || binary.NativeEndian.Uint32(control[end:]) != crc32.Checksum(control[:end], table) {
		return fmt.Errorf("%s does not end with its checksum", path)
	}
	binary.NativeEndian.PutUint64(control, id)
	binary.NativeEndian.PutUint32(control[end:], crc32.Checksum(control[:end], table))
	if err := os.WriteFile(path, control, 0o600); err != nil {
		return err
	}

	segment, err := os.OpenFile(filepath.Join(dataDir, "pg_wal", "000000010000000000000001"), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = segment.WriteAt(binary.NativeEndian.AppendUint64(nil, id), segmentIDOffset)
	return errors.Join(err, segment.Close())
}
