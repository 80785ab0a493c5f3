//go:build !race

package peer

const poisons = false
