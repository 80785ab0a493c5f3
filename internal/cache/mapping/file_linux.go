package mapping

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// seals keep a reader from writing to a file, and the node from shrinking it under a reader, whose
// next access would be fatal. Only the mapping that the node made beforehand can write.
const seals = unix.F_SEAL_SHRINK | unix.F_SEAL_GROW | unix.F_SEAL_FUTURE_WRITE | unix.F_SEAL_SEAL

// Create returns a new file in memory, and the only writable mapping of it that there will ever be.
func Create(name string, size int) (*os.File, []byte, error) {
	fd, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, nil, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(fd), name)
	var mapped []byte
	if err = file.Truncate(int64(size)); err == nil {
		mapped, err = mapAligned(fd, size, unix.PROT_READ|unix.PROT_WRITE)
	}
	if err == nil {
		_, err = unix.FcntlInt(uintptr(fd), unix.F_ADD_SEALS, seals)
	}
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("share %d bytes of memory: %w", size, err), file.Close())
	}
	return file, mapped, nil
}

// mapAligned maps a file on the boundary of a huge page, so that the file's huge pages can be used.
func mapAligned(fd, size, protection int) ([]byte, error) {
	const hugePage = 2 << 20
	reserved, err := unix.MmapPtr(-1, 0, nil, uintptr(size+hugePage), unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		return nil, err
	}
	before, pages := -uintptr(reserved)%hugePage, (size+os.Getpagesize()-1)&-os.Getpagesize()
	at := unsafe.Add(reserved, before)
	if _, err = unix.MmapPtr(fd, 0, at, uintptr(size), protection, unix.MAP_SHARED|unix.MAP_FIXED); err != nil {
		return nil, errors.Join(err, unix.MunmapPtr(reserved, uintptr(size+hugePage)))
	}
	_ = unix.MunmapPtr(reserved, before) // it fails if there is nothing before
	_ = unix.MunmapPtr(unsafe.Add(at, pages), hugePage-before)
	return unsafe.Slice((*byte)(at), size), nil
}

// View is a read-only mapping of a node's file. Bytes stays addressable while the View is reachable.
type View struct{ Bytes []byte }

// Open maps a file that Create made.
func Open(file *os.File, size int) (*View, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if have, err := unix.FcntlInt(file.Fd(), unix.F_GET_SEALS, 0); err != nil || have&seals != seals || info.Size() != int64(size) {
		return nil, fmt.Errorf("the node's memory is not a sealed file of %d bytes", size)
	}
	mapped, err := mapAligned(int(file.Fd()), size, unix.PROT_READ)
	if err != nil {
		return nil, fmt.Errorf("map the node's memory: %w", err)
	}
	_ = unix.Madvise(mapped, unix.MADV_DONTDUMP) // an application's core file needs none of it
	view := &View{mapped}
	runtime.AddCleanup(view, func(mapped []byte) { _ = unix.MunmapPtr(unsafe.Pointer(&mapped[0]), uintptr(len(mapped))) }, mapped)
	return view, nil
}

// Release lets go of the file at once, so that a dead node's memory is freed. Reads that are still
// under way find zeroes.
//
// While a mapping is replaced, no thread of the application can get new memory. So its pages are dropped first, a few at a time.
func (v *View) Release() {
	const piece = 8 << 20
	for pages := range slices.Chunk(v.Bytes, piece) {
		_ = unix.Madvise(pages, unix.MADV_DONTNEED)
	}
	_, _ = unix.MmapPtr(-1, 0, unsafe.Pointer(&v.Bytes[0]), uintptr(len(v.Bytes)), unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE|unix.MAP_FIXED)
	runtime.KeepAlive(v)
}

// SendOffer sends an offer with its files.
func SendOffer(conn *net.UnixConn, offer *Offer, files ...*os.File) error {
	var fds []int
	for _, file := range files {
		fds = append(fds, int(file.Fd()))
	}
	var rights []byte
	if len(fds) > 0 {
		rights = unix.UnixRights(fds...)
	}
	_, _, err := conn.WriteMsgUnix(Encode(offer), rights, nil)
	return err
}

// ReceiveOffer returns an offer and the files that came with it, which the caller must close even after an error.
func ReceiveOffer(conn *net.UnixConn) (offer *Offer, files []*os.File, err error) {
	first, rights := make([]byte, 1), make([]byte, unix.CmsgSpace(2*4))
	_, size, _, _, err := conn.ReadMsgUnix(first, rights)
	if err != nil {
		return nil, nil, err
	}
	messages, _ := unix.ParseSocketControlMessage(rights[:size])
	for i := range messages {
		fds, _ := unix.ParseUnixRights(&messages[i])
		for _, fd := range fds {
			files = append(files, os.NewFile(uintptr(fd), "node's memory"))
		}
	}
	offer, err = Decode[Offer](io.MultiReader(bytes.NewReader(first), conn), MaxReportBytes)
	return offer, files, err
}

// Greets waits for a connection's first byte, and takes it only if it is Greeting.
func Greets(conn *net.UnixConn) (bool, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return false, err
	}
	first := make([]byte, 1)
	err = raw.Read(func(fd uintptr) bool {
		_, _, err := unix.Recvfrom(int(fd), first, unix.MSG_PEEK)
		return !errors.Is(err, unix.EAGAIN)
	})
	if err != nil || first[0] != Greeting {
		return false, err
	}
	_, err = conn.Read(first)
	return true, err
}
