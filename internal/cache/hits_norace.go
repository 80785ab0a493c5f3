//go:build !race

package cache

func (*Hits) unseen(row []byte) []byte { return row }
