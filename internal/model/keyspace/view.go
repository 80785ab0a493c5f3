package keyspace

import "unsafe"

// View returns a key's bytes without a copy. The caller must not change them.
func View(key string) []byte { return unsafe.Slice(unsafe.StringData(key), len(key)) }
