package protocol

// Past is what nodes have seen of a shard, and its servers no longer show. Nodes tell each other, and etcd
// keeps it for when all of them restart. It is immutable.
type Past struct {
	Lineage Lineage
}
