package placement

import "slices"

// ClusterID tells clusters apart, whatever their nodes' names and addresses. Zero is none.
type ClusterID uint64

// DatabaseName is a hash of the host, port and database in a member's URL.
type DatabaseName uint64

// Cluster is what clients know a cluster by. It is immutable.
type Cluster struct {
	// ID lasts for as long as etcd or any node remembers it.
	ID ClusterID
	// Databases are the members of shard 0. They are all that is left of a cluster that lost its ID.
	Databases []DatabaseName
}

// Equal reports whether two descriptions say the same.
func (c Cluster) Equal(other Cluster) bool {
	return c.ID == other.ID && slices.Equal(c.Databases, other.Databases)
}

// SharesDatabase reports whether two clusters name a database in common.
func (c Cluster) SharesDatabase(other Cluster) bool {
	return slices.ContainsFunc(c.Databases, func(name DatabaseName) bool { return slices.Contains(other.Databases, name) })
}

// HomeID stands for a cluster's records for as long as they are under one prefix of one etcd.
type HomeID string
