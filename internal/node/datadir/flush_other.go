//go:build !linux

package datadir

import "os"

func beginFlush(*os.File, int64, int64) {}
