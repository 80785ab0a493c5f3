// Package admin is a node's HTTP interface: health, metrics, the status page and the operator's
// API, and a client for that API.
//
// It shows only what a Backend reports, which holds no secret and no row. With authentication
// on, looking needs the read or the admin secret and changing needs the admin secret. Without
// it the listener is on loopback, and a web page in a local browser can do neither.
package admin

import (
	"context"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
)

// Backend is the node behind the API. Its methods are called concurrently. An error that wraps
// cluster.ErrInvalid is the caller's fault.
type Backend interface {
	// Ready reports whether the node is warm and serving.
	Ready() bool
	// Report describes the node's own work. It must not wait on the network.
	Report() Report
	// Explain describes a key without reading the origin.
	Explain(key string) cache.Explanation
	// Notify has a shard's keepers probe it now.
	Notify(shard keyspace.Shard)
	// Drop drops the entries of some tables, which are listed by shard, on every node.
	Drop(ctx context.Context, tables [][]string) error
	// Reload loads the node's file again.
	Reload(ctx context.Context, publish cluster.Publish) Reloaded
}

// Cluster is the part of *cluster.Cluster that the API uses.
type Cluster interface {
	View() *cluster.View
	Connected() bool
	HomeProblem() error
	EtcdFull() bool
	Differences(file config.Spec) []config.Difference
	Obstacle() error
	Order(ctx context.Context, shard keyspace.Shard, member string) error
	MarkOut(ctx context.Context, shard keyspace.Shard, member string, out bool) error
	SetBypass(ctx context.Context, which cluster.Bypass, on bool) error
}
