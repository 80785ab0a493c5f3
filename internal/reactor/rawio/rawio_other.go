//go:build !linux

package rawio

// File has no short cuts on this system.
type File struct{ conn Conn }

// New returns the File of a socket.
func New(conn Conn) *File { return &File{conn} }

// Await returns at once, and leaves the waiting to TryRead.
func (*File) Await() error { return nil }

// Watch calls arrived until that returns false, and leaves the waiting to TryRead.
func (*File) Watch(arrived func() (more bool)) error {
	for arrived() {
	}
	return nil
}

// Readable cannot tell, and reports false.
func (*File) Readable() bool { return false }

// Ended cannot tell, and reports false. A read finds the end.
func (*File) Ended() bool { return false }

// TryRead waits for something to read.
func (f *File) TryRead(p []byte) (int, error) { return f.conn.Read(p) }

// TryWrite writes nothing, which leaves the bytes to an ordinary write.
func (*File) TryWrite([]byte) int { return 0 }
