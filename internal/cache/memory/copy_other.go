//go:build !race

package memory

func copyUnlocked(to, from []byte) { copy(to, from) }
