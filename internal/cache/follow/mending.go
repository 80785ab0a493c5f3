package follow

// Mending reports whether a key's row lacks only the columns that its table has just gained, and so will be
// served again as soon as the feed has passed that change, and has brought a proof from after it.
func (s *Shard) Mending(key string) bool {
	if len(s.patches) == 0 {
		return false
	}
	t := s.next.Table([]byte(key))
	if t == nil || s.patches[t.Table] == nil || (s.next.Applied >= s.patches[t.Table].from && s.next.Horizon > t.Entries.Proven) {
		return false
	}
	ref, found := s.memory.Peek([]byte(key))
	if !found {
		return false
	}
	defer ref.Release()
	return !ref.Meta().TooLarge
}
