package link

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/lab/knownbug"
)

// A node that forwards reads has several links to each other node, and none is within its budget.
func TestALinkGivesBackTheRoomOfALargeRow(t *testing.T) {
	const rowBytes = 3_900_000
	var stream bytes.Buffer
	l := &Link{stream: &stream, buffer: make([]byte, 0, bufferBytes)}
	receive := func(bodyBytes int) {
		stream.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(1+bodyBytes)), byte(wire.KindPong)))
		stream.Write(make([]byte, bodyBytes))
		if frames, err := l.receive(1); err != nil || len(frames[0].Body) != bodyBytes {
			t.Fatalf("a frame of %d bytes did not arrive whole: %v", bodyBytes, err)
		}
	}
	receive(rowBytes)
	for range 1000 {
		receive(100)
	}
	var broken error
	if cap(l.buffer) > maxBufferBytes {
		broken = fmt.Errorf("a thousand small frames later, the buffer still has %d bytes", cap(l.buffer))
	}
	knownbug.Expect(t, "L806", broken)
}
