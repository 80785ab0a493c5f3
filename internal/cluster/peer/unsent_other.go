//go:build !linux

package peer

import "syscall"

func limitUnsent(_, _ string, _ syscall.RawConn) error { return nil }
