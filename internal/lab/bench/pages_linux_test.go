package bench

import (
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAPreparedHeapIsResidentAndStaysSo(t *testing.T) {
	const size = 128 << 20
	if err := prepareHeap(size); errors.Is(err, unix.EINVAL) {
		t.Skip("this kernel cannot claim pages ahead")
	} else if err != nil {
		t.Fatal(err)
	}
	debug.FreeOSMemory()
	text, _ := os.ReadFile("/proc/self/statm")
	var mapped, resident int
	if _, err := fmt.Sscan(string(text), &mapped, &resident); err != nil {
		t.Fatal(err)
	}
	if bytes := resident * os.Getpagesize(); bytes < size {
		t.Errorf("%d MiB are resident, of %d", bytes>>20, size>>20)
	}
}
