package cache

import "github.com/freshet/freshet/internal/protocol"

// Facts returns what each shard has said of itself. The slice is immutable, and is replaced when a shard says more.
func (c *Cache) Facts() []protocol.Facts { return c.knowledge.Layout().Facts }
