//go:build !freshet_flaws

package flaw

// On reports whether a flaw is switched on.
func On(Flaw) bool { return false }
