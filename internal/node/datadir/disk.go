package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/freshet/freshet/internal/model/keyspace"
)

const (
	lockName = "lock"
	// loadsName has a byte for each process that has loaded the files, and has neither stopped cleanly nor lasted for crashWindow.
	loadsName = "loads"
	// After mostCrashes of those the files go, since a row in them may be the cause.
	mostCrashes = 2
	crashWindow = time.Minute
	newSuffix   = ".new"
)

// fileName matches all that the node ever removes. Files are named by shard and not by node, since a pod's successor has another name.
var fileName = regexp.MustCompile(`^shard-(0|[1-9]\d*)\.rows(\.new)?$`)

var errShared = errors.New("another node is using it; give each node a directory of its own")

// disk is the directory. A process uses it only while it holds the lock.
type disk struct {
	path string
	lock atomic.Pointer[os.File]
}

func (d *disk) file(shard keyspace.Shard) string {
	return filepath.Join(d.path, fmt.Sprintf("shard-%d.rows", shard))
}

// claim makes the directory if need be, and locks it unless that has been done.
func (d *disk) claim() error {
	name := filepath.Join(d.path, lockName)
	if held := d.lock.Load(); held != nil {
		ours, _ := held.Stat()
		if named, err := os.Stat(name); err == nil && os.SameFile(ours, named) {
			return nil
		}
		d.release() // Somebody has emptied the directory.
	}
	if err := os.MkdirAll(d.path, 0o700); err != nil {
		return err
	}
	lock, err := os.OpenFile(name, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		lock.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return errShared
		}
		return fmt.Errorf("lock %s: %v", name, err) //nolint:errorlint // a file system without locks is no mistake of the operator's
	}
	d.lock.Store(lock)
	return nil
}

func (d *disk) release() {
	if lock := d.lock.Swap(nil); lock != nil {
		lock.Close()
	}
}

// list returns the shards that have a file. It removes unfinished files, and those of shards that have left the store.
func (d *disk) list(shards int) (found []keyspace.Shard, err error) {
	entries, err := os.ReadDir(d.path)
	for _, entry := range entries {
		parts := fileName.FindStringSubmatch(entry.Name())
		if parts == nil {
			continue
		}
		if shard, err := strconv.Atoi(parts[1]); err == nil && shard < shards && parts[2] == "" {
			found = append(found, keyspace.Shard(shard))
		} else {
			_ = os.Remove(filepath.Join(d.path, entry.Name())) // It is never read.
		}
	}
	return found, err
}

// remove syncs the directory, so that a power cut does not bring the file back.
func (d *disk) remove(shard keyspace.Shard) error {
	if _, err := os.Lstat(d.file(shard)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err := d.claim(); err != nil {
		return err
	} else if err := os.Remove(d.file(shard)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	dir, err := os.Open(d.path)
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}

// countLoad notes that this process is about to load, and returns how many before it have crashed. The count is the
// file's length, which a full disk can still raise. Without a count, nothing may be loaded.
func (d *disk) countLoad() (crashes int64, err error) {
	file, err := os.OpenFile(filepath.Join(d.path, loadsName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), file.Truncate(info.Size() + 1)
}

func (d *disk) clearLoads() {
	if d.lock.Load() != nil {
		_ = os.Truncate(filepath.Join(d.path, loadsName), 0) // At worst a later start is cold.
	}
}
