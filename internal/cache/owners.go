package cache

import "github.com/freshet/freshet/internal/model/origin"

// Recall takes what the cluster has seen of the buckets' owners, and returns that with what this node has.
// Calls should come several times a second.
func (c *Cache) Recall(seen origin.Owners) origin.Owners {
	c.knowledge.Recall(seen)
	return c.knowledge.Layout().Owners
}
