package saved

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/freshet/freshet/internal/cache/follow"
	"github.com/freshet/freshet/internal/cluster/codec"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
)

var rowCodec = codec.New[follow.SavedRow]()

// Owner is whose files are. A node loads only those of its own cluster and release, since another release may have stored wrong rows.
type Owner struct {
	Cluster placement.ClusterID
	Release string
	// The first secret seals, and any opens. A node without auth has the empty one.
	Secrets []string
}

type header struct {
	Cluster placement.ClusterID
	Release string
	// Rows is the schema of a row, which tells apart builds that have no release.
	Rows  string
	Shard keyspace.Shard
	// Written and Expires are by the wall clock. They can only rule a file out.
	Written, Expires time.Time
	Saved            follow.Saved
}

// parseHeader returns the header of a file that an owner may load for a shard.
func parseHeader(block []byte, owner Owner, shard keyspace.Shard, wall time.Time) (*header, error) {
	h := new(header)
	switch err := json.Unmarshal(block, h); {
	case err != nil || h.Rows != string(rowCodec.Schema):
		return nil, errors.New("another release saved it")
	case h.Release != owner.Release:
		return nil, fmt.Errorf("release %s saved it", h.Release)
	case h.Cluster != owner.Cluster:
		return nil, errors.New("it is another cluster's")
	case h.Shard != shard:
		return nil, fmt.Errorf("it is shard %d's", h.Shard)
	case wall.After(h.Expires):
		return nil, fmt.Errorf("it expired at %s", h.Expires.UTC().Format(time.RFC3339))
	}
	return h, nil
}
