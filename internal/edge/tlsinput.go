package edge

import (
	"bytes"
	"crypto/tls"
	"reflect"
)

// tlsInput is where a tls.Conn keeps what it has received. Those buffers only grow, to tens of kilobytes, and
// crypto/tls has no call that frees them, so they are reached by name. See journal/bugs/TI1.md.
type tlsInput struct {
	records, handshake *bytes.Buffer
	// opened points into records.
	opened *bytes.Reader
}

// inputOf returns nil if this release of Go has other fields, which TestIdleTLSConnectionsHoldNothing would show.
func inputOf(conn *tls.Conn) *tlsInput {
	in := tlsInput{fieldOf[bytes.Buffer](conn, "rawInput"), fieldOf[bytes.Buffer](conn, "hand"), fieldOf[bytes.Reader](conn, "input")}
	if in.records == nil || in.handshake == nil || in.opened == nil {
		return nil
	}
	return &in
}

func fieldOf[T any](conn *tls.Conn, name string) *T {
	field := reflect.ValueOf(conn).Elem().FieldByName(name)
	if !field.IsValid() || field.Type() != reflect.TypeFor[T]() {
		return nil
	}
	return (*T)(field.Addr().UnsafePointer())
}

// trim frees the large buffers that have nothing unread, and returns the size of those that it must leave.
// The tls.Conn must not be in use.
func (in *tlsInput) trim() (held int) {
	if in == nil {
		return 2 * maxRecordBytes
	}
	if in.opened.Len() == 0 {
		in.opened.Reset(nil)
	}
	for _, buffer := range [...]*bytes.Buffer{in.records, in.handshake} {
		switch {
		case buffer.Cap() <= crumbBytes:
		case buffer.Len() == 0:
			*buffer = bytes.Buffer{}
		default:
			held += buffer.Cap()
		}
	}
	return held
}
