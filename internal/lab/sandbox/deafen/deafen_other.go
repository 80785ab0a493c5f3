//go:build !linux

package deafen

import (
	"errors"

	"github.com/freshet/freshet/internal/lab/sandbox/proc"
)

// Available reports whether Set can work here.
func Available() bool { return false }

// Set fails, because only Linux lends out a child's sockets.
func Set(*proc.Process, uint16, bool) error { return errors.ErrUnsupported }
