//go:build freshet_flaws

package flaw

import "os"

var current = Flaw(os.Getenv("FRESHET_FLAW"))

// On reports whether a flaw is switched on.
func On(f Flaw) bool { return f == current }

// Set switches on one flaw, or none. Nothing else may be running.
func Set(f Flaw) { current = f }
