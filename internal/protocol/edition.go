package protocol

import "github.com/freshet/freshet/internal/model/placement"

// Edition says under which of its cluster's records a node acts. Counts compare only within a cluster.
type Edition struct {
	Cluster placement.ClusterID
	// Settings is a digest of the store's description, the marks and bypass.
	Settings Digest
	// Decisions counts the changes to those, and Changes those to any record, such as a node's removal.
	Decisions, Changes Count
}

// Digest is equal for equal settings.
type Digest uint64

// Count only grows, also through a restore of etcd, as long as some node runs.
type Count int64
