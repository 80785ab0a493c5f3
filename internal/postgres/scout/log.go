package scout

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"

	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/room"
)

// The sizes and flags of xlog_internal.h and xlogrecord.h, on a 64-bit little-endian server.
// Any other fails the first check of a page or a record.
const (
	pageBytes           = 8192
	pageHeaderBytes     = 24
	longPageHeaderBytes = 40 // on the first page of a segment
	continuesRecord     = 0x0001
	recordHeaderBytes   = 24
	checksumOffset      = 20
	recordAlignment     = 8

	// maxRecordBytes is PostgreSQL's own limit.
	maxRecordBytes = 1 << 30
	// headBytes is how much of a record is held without taking room. It is more than a heap record has before its old row.
	headBytes     = 128 << 10
	managerOffset = 17
)

// format is what differs between the versions of the log that a scout can read.
type format struct {
	major          int
	statsItemBytes int
	// abandonsRecord is the page flag XLP_FIRST_IS_OVERWRITE_CONTRECORD.
	abandonsRecord uint16
}

// formats is indexed by XLOG_PAGE_MAGIC, which changes whenever any record does.
var formats = map[uint16]format{
	0xD113: {major: 16, statsItemBytes: 12, abandonsRecord: 0x0008},
	0xD116: {major: 17, statsItemBytes: 12, abandonsRecord: 0x0008},
	0xD118: {major: 18, statsItemBytes: 16, abandonsRecord: 0x0008},
	0xD122: {major: 19, statsItemBytes: 16, abandonsRecord: 0x0004},
}

// Reads reports whether a scout knows the log of a release.
func Reads(release postgres.Release) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(formats)), func(f format) bool { return f.major == release.Major() })
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// logReader takes the log in pieces of any size, and puts its records together. It must begin on
// a page's first byte, and passes over what lies before the first record.
type logReader struct {
	segmentBytes wal.LSN
	// at is the position of the next byte, and through the end of the last whole record.
	at, through wal.LSN
	// next is the start of the first record or, after a switch, of the next segment.
	next wal.LSN
	// seeking says that the first record is whichever begins next, which the pages' headers tell.
	seeking bool
	// previous is where the last record began, and began where the one in the making did.
	previous, began wal.LSN

	format format
	// header and record are those in the making.
	header, record []byte
	// taken is how much of that record has come, with its padding, and sum is the checksum of its body so far.
	taken int
	sum   uint32
	// held is how much of it is to be kept, and room is for more than headBytes.
	held int
	room room.Room
}

// newLogReader starts at the head of the page, which tells the log's version.
func newLogReader(firstRecord, segmentBytes wal.LSN) *logReader {
	return &logReader{segmentBytes: segmentBytes, at: firstRecord - firstRecord%pageBytes, next: firstRecord}
}

func (l *logReader) read(data []byte, decode func(record) error) error {
	for len(data) > 0 {
		var n int
		var err error
		offset, headerBytes := int(l.at%pageBytes), pageHeaderBytes
		if l.at%l.segmentBytes < pageBytes {
			headerBytes = longPageHeaderBytes
		}
		onPage := data[:min(len(data), pageBytes-offset)]
		switch {
		case l.at < l.next && (offset >= headerBytes || l.through != 0):
			n = min(len(onPage), int(l.next-l.at))
		case offset < headerBytes:
			n = min(len(onPage), headerBytes-offset)
			l.header = append(l.header[:offset], onPage[:n]...)
			if len(l.header) == headerBytes {
				err = l.checkPage(l.at - wal.LSN(offset))
			}
		default:
			n, err = l.extend(onPage, decode)
		}
		if err != nil {
			return err
		}
		l.at, data = l.at+wal.LSN(n), data[n:]
	}
	return nil
}

func (l *logReader) checkPage(at wal.LSN) error {
	header := over(l.header)
	magic, flags, _, address := header.uint16(), header.uint16(), header.uint32(), wal.LSN(header.Little(8))
	if l.seeking {
		l.next = min(at+wal.LSN(len(l.header)+alignUp(int(header.uint32()), recordAlignment)), at+pageBytes)
		if magic == 0 {
			l.next = at + pageBytes // A switch leaves the rest of its file blank.
		}
		l.seeking = l.next == at+pageBytes
		if l.seeking {
			return nil
		}
	}
	var known bool
	if l.format, known = formats[magic]; !known {
		return fmt.Errorf("the log has the unknown version %#x", magic)
	}
	if flags&l.format.abandonsRecord != 0 {
		l.forget() // the primary crashed in mid-record, and started this page afresh
	}
	if address != at || at >= l.next && flags&continuesRecord != 0 != (len(l.record) > 0) {
		return errors.New("a page does not follow from the one before")
	}
	return nil
}

// extend adds to the record in the making, padding included, and returns how much it took.
func (l *logReader) extend(data []byte, decode func(record) error) (int, error) {
	if len(l.record) == 0 {
		l.began = l.at
	}
	if l.taken < recordHeaderBytes {
		n := min(len(data), recordHeaderBytes-l.taken)
		l.record, l.taken = append(l.record, data[:n]...), l.taken+n
		if l.taken < recordHeaderBytes {
			return n, nil
		} else if err := l.begin(); err != nil || l.size() > recordHeaderBytes {
			return n, err
		}
		return n, l.finish(l.at+wal.LSN(n), decode)
	}
	padded := alignUp(l.size(), recordAlignment)
	n := min(len(data), padded-l.taken)
	body := data[:max(0, min(n, l.size()-l.taken))]
	l.sum = crc32.Update(l.sum, castagnoli, body)
	l.record = append(l.record, body[:min(len(body), l.held-len(l.record))]...)
	l.taken += n
	if l.taken < padded {
		return n, nil
	}
	return n, l.finish(l.at+wal.LSN(n), decode)
}

// begin decides from a record's header how much of it to hold. Lists of transactions and locks are needed whole.
// Other long records are of no interest, or end in an old row, of which only the key is.
func (l *logReader) begin() error {
	size, by := l.size(), manager(l.record[managerOffset])
	switch l.held = min(size, headBytes); {
	case size < recordHeaderBytes || size > maxRecordBytes:
		return fmt.Errorf("a record has %d bytes", size)
	case size <= headBytes:
	case l.room.Take(size):
		l.held, l.record = size, slices.Grow(l.record, size-len(l.record))
	case by == transactionManager || by == standbyManager:
		return fmt.Errorf("a record has %d bytes: %w", size, room.ErrFull)
	}
	return nil
}

// forget drops the record in the making.
func (l *logReader) forget() {
	l.record, l.taken, l.sum = l.record[:0], 0, 0
	if l.room.Bytes() > 0 {
		l.record = nil
		l.room.Release()
	}
}

func (l *logReader) size() int { return int(binary.LittleEndian.Uint32(l.record)) }

func (l *logReader) finish(end wal.LSN, decode func(record) error) error {
	defer l.forget()
	bytes := l.record
	header, r := over(bytes[4:]), record{end: end, format: l.format, body: bytes[recordHeaderBytes:], cut: l.size() - len(bytes)}
	r.xid = header.xid()
	previous := wal.LSN(header.Little(8))
	r.info, r.manager = header.Byte(), manager(header.Byte())
	sum := crc32.Update(l.sum, castagnoli, bytes[:checksumOffset])
	if sum != binary.LittleEndian.Uint32(bytes[checksumOffset:]) || l.previous != 0 && previous != l.previous {
		return errors.New("a record fails its checksum, or does not follow from the one before")
	}
	if r.manager == logManager && r.info&0xF0 == logSwitch {
		end = alignUp(end, l.segmentBytes)
		l.next = end
	}
	l.previous, l.through = l.began, end
	return decode(r)
}
