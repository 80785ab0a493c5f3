package relay

import (
	"bytes"
	"context"
	"io"
	"time"
)

// Delay is the Pump of a long wire: each byte arrives so much later, and many are on their way at once.
func Delay(delay time.Duration) Pump {
	type packet struct {
		data []byte
		due  time.Time
	}
	return func(ctx context.Context, to io.Writer, from io.Reader) {
		wire := make(chan packet, 256)
		go func() {
			defer close(wire)
			buffer := make([]byte, 64<<10)
			for {
				n, err := io.ReadAtLeast(from, buffer, 1)
				if err != nil {
					return
				}
				select {
				case wire <- packet{bytes.Clone(buffer[:n]), time.Now().Add(delay)}:
				case <-ctx.Done():
					return
				}
			}
		}()
		for p := range wire {
			time.Sleep(time.Until(p.due))
			if _, err := to.Write(p.data); err != nil {
				return
			}
		}
	}
}
