package reactor

import (
	"runtime"
	"sync/atomic"
)

// commonProcessors is what GOMAXPROCS was before loops reserved any, and zero while none has.
var commonProcessors atomic.Int32

// Processors is GOMAXPROCS without what loops have reserved, and so stands for the cores that the process may use.
func Processors() int {
	if common := commonProcessors.Load(); common != 0 {
		return int(common)
	}
	return runtime.GOMAXPROCS(0)
}
