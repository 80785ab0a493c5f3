package node

import (
	"syscall"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/edge"
)

// clientLimit is how many clients may connect and still leave descriptors for members, other nodes
// and the admin interface. It allows for this node keeping every shard.
func clientLimit(spec config.Spec) int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return edge.MaxConnections
	}
	all := int(min(limit.Cur, 1<<20))
	reserve := min(all/2, 512+32*len(spec.Shards))
	return min(edge.MaxConnections, all-reserve)
}
