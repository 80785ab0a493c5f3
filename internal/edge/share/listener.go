package share

import (
	"errors"
	"io/fs"
	"net"
	"os"
	"sync"
	"syscall"
)

// listener is the node's socket, and its file.
type listener struct {
	*net.UnixListener
	path    string
	file    fs.FileInfo
	closing sync.Once
}

// listen makes the socket, in place of one that a dead node left. Anyone who can reach its
// directory may connect, and must then show the read secret, as over TCP.
func listen(path string) (*listener, error) {
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == fs.ModeSocket {
		if conn, err := net.Dial("unix", path); err == nil {
			_ = conn.Close()
		} else if errors.Is(err, syscall.ECONNREFUSED) {
			_ = os.Remove(path)
		}
	}
	socket, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
	if err != nil {
		return nil, err
	}
	file, err := os.Lstat(path)
	if err == nil {
		err = os.Chmod(path, 0o666)
	}
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	socket.SetUnlinkOnClose(false)
	return &listener{UnixListener: socket, path: path, file: file}, nil
}

// close removes the file, unless the path has been cleared and given to the next node.
func (l *listener) close() {
	l.closing.Do(func() {
		if there, err := os.Lstat(l.path); err == nil && os.SameFile(there, l.file) {
			_ = os.Remove(l.path)
		}
		_ = l.Close()
	})
}
