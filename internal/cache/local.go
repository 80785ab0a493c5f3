package cache

// CountLocal notes uses of a key, and hits, that a local reader has reported.
func (c *Cache) CountLocal(key []byte, uses uint32, hits uint64) {
	ref, found := c.memory.Peek(key)
	if !found {
		return
	}
	defer ref.Release()
	if ref.CountUses(uses) {
		c.siblings.Used(key)
	}
	if route := c.knowledge.Layout().Route(ref.Meta().Bucket); route != nil {
		if s := c.shard(route.Shard); s != nil {
			s.counts.hits.Add(0, hits)
		}
	}
}
