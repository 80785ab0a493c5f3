package memory

import (
	"unsafe"

	"github.com/freshet/freshet/internal/model/prefetch"
)

func hintRead(first *byte, lines int) { prefetch.Lines(unsafe.Pointer(first), lines) }
