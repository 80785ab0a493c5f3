package cluster

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
)

// ownersKey holds origin.Owners as compressed JSON, since 65,536 buckets would not otherwise fit in a request.
const ownersKey = "owners"

// OwnersRecord keeps what the nodes have seen of the buckets' owners in etcd. It is for one goroutine.
type OwnersRecord struct {
	cluster *Cluster
	// text is the record as last read, at revision, and owners is what it says.
	text     []byte
	revision int64
	owners   origin.Owners
}

// OwnersRecord returns a handle on the record. Without etcd that stays empty.
func (c *Cluster) OwnersRecord() *OwnersRecord { return &OwnersRecord{cluster: c} }

// Read does not wait. A record that cannot be decoded counts as empty, and the next Add replaces it.
func (o *OwnersRecord) Read() origin.Owners {
	var text []byte
	o.cluster.state.read(func(r *records) { text, o.revision = r.stored[ownersKey], r.revisions[ownersKey] })
	if !bytes.Equal(text, o.text) {
		var err error
		if o.owners, err = decodeOwners(text); err != nil {
			o.cluster.log.Error("ignoring a record", "error", err)
		}
		o.text = text
	}
	return o.owners
}

// Add stores what the record lacks. After an error it should be called again.
func (o *OwnersRecord) Add(ctx context.Context, seen origin.Owners) error {
	joined, grown := o.Read().Join(seen)
	if a := o.cluster.agent; a != nil && grown {
		var packed bytes.Buffer
		packer := gzip.NewWriter(&packed)
		if err := errors.Join(json.NewEncoder(packer).Encode(joined), packer.Close()); err != nil {
			return err
		}
		return o.cluster.write(ctx, []clientv3.Cmp{a.unchanged(ownersKey, o.revision)}, put(ownersKey, packed.Bytes()))
	}
	return nil
}

// InspectOwners reads the record without joining the cluster.
func InspectOwners(ctx context.Context, cfg *config.Etcd) (origin.Owners, error) {
	if cfg == nil {
		return origin.Owners{}, nil
	}
	client, reply, err := open(ctx, cfg)
	if err != nil {
		return origin.Owners{}, err
	}
	defer client.Close()
	for _, c := range changesOf(cfg.Prefix+"/", reply) {
		if c.key == ownersKey {
			return decodeOwners(c.value)
		}
	}
	return origin.Owners{}, nil
}

func decodeOwners(text []byte) (owners origin.Owners, err error) {
	if text == nil {
		return origin.Owners{}, nil
	}
	packed, err := decode[[]byte](text)
	if err == nil {
		var unpacker *gzip.Reader
		if unpacker, err = gzip.NewReader(bytes.NewReader(packed)); err == nil {
			err = json.NewDecoder(unpacker).Decode(&owners)
		}
	}
	if err != nil {
		return origin.Owners{}, fmt.Errorf("read etcd key %q: %w", ownersKey, err)
	}
	return owners, nil
}
