package protocol

// Uses tells a slot's holder of keys that are being read elsewhere, so that it does not evict them as unread.
type Uses struct {
	// Keys are valid only while the message is being received.
	Keys []string `codec:"borrowed"`
}

func (u *Uses) size() (size int) {
	for _, key := range u.Keys {
		size += 16 + len(key)
	}
	return size
}
