package pgtest

import (
	"context"
	"sync"
	"syscall"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
)

// template is what all the shards of one test process are copied from.
var template = sync.OnceValues(func() (*pgshard.Template, error) {
	return pgshard.NewTemplate(context.Background(), memoryDir())
})

// memoryDir returns a directory in memory if one has ample room, and otherwise "". A test that kills
// a server loses no page either way, and on a disk each test waits for the others' fsyncs.
func memoryDir() string {
	const dir, ampleRoom = "/dev/shm", 24 << 30
	var stat syscall.Statfs_t
	if syscall.Statfs(dir, &stat) != nil || stat.Bavail*uint64(stat.Bsize) < ampleRoom {
		return ""
	}
	return dir
}
