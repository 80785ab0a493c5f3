package fresh

import (
	"errors"
	"testing"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/protocol"
)

// keyedBy returns a layout whose shards have reported in turn, each with its own type for the key of table t.
func keyedBy(routing keyspace.Routing, types ...keyspace.KeyType) *Layout {
	l := &Layout{Slots: new(Slots)}
	shards := []*Shard{{}, {}}
	for _, s := range shards {
		s.Store(new(View))
	}
	l.Resize(shards)
	for id, kind := range types {
		table := origin.Table{Table: keyspace.Table{Name: "t", Key: []keyspace.KeyType{kind}, Routing: routing}}
		l.Learn(keyspace.Shard(id), protocol.Facts{Catalog: &origin.Catalog{Fingerprint: 1, Tables: []origin.Table{table}}, Ownership: &origin.Ownership{}})
	}
	return l
}

func TestAKeyThatOneShardCanHoldIsValidWhicheverReportedLast(t *testing.T) {
	routing := keyspace.Routing{By: keyspace.Modulo, Buckets: 2}
	for _, l := range []*Layout{keyedBy(routing, keyspace.Int64, keyspace.Int32), keyedBy(routing, keyspace.Int32, keyspace.Int64)} {
		if bucket, err := l.Bucket("t:3000000001"); bucket != 1 || err != nil {
			t.Errorf("got bucket %d, %v", bucket, err)
		}
		if _, err := l.Bucket("t:x"); err == nil {
			t.Error("a key that no shard can hold is valid")
		}
	}
}

func TestAKeyThatShardsWouldRouteDifferentlyIsNotServed(t *testing.T) {
	l := keyedBy(keyspace.Routing{By: keyspace.Range, Buckets: 2, Bounds: []string{"50"}}, keyspace.Int64, keyspace.Text)
	if bucket, err := l.Bucket("t:100"); !errors.As(err, new(TableProblem)) {
		t.Errorf("a key that is past the bound as a number, and before it as text, got bucket %d, %v", bucket, err)
	}
	if bucket, err := l.Bucket("t:60"); bucket != 1 || err != nil {
		t.Errorf("a key that is past it either way got bucket %d, %v", bucket, err)
	}
}
