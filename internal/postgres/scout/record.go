package scout

import (
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// manager is the part of PostgreSQL that wrote a record, numbered as in rmgrlist.h.
type manager uint8

const (
	logManager         manager = 0
	transactionManager manager = 1
	storageManager     manager = 2
	databaseManager    manager = 4
	standbyManager     manager = 8
	heap2Manager       manager = 9
	heapManager        manager = 10
	messageManager     manager = 21
	firstCustomManager manager = 128
)

// The operations that matter, each under its manager, in the bits of a record's info.
const (
	operationMask = 0x70

	shutdownCheckpoint = 0x00
	onlineCheckpoint   = 0x10
	logSwitch          = 0x40
	endOfRecovery      = 0x90

	commit         = 0x00
	abort          = 0x20
	commitPrepared = 0x30
	abortPrepared  = 0x40

	databaseCopy   = 0x00
	databaseCreate = 0x10

	standbyLock         = 0x00
	runningTransactions = 0x10

	heap2MultiInsert = 0x50

	heapInsert    = 0x00
	heapDelete    = 0x10
	heapUpdate    = 0x20
	heapHotUpdate = 0x40
)

// record is one record of the log. Its body is valid until the next.
type record struct {
	end     wal.LSN
	format  format
	xid     origin.XID
	manager manager
	info    uint8
	body    []byte
	// cut is how many bytes of its main data the body lacks.
	cut int
}

func (r record) changesRows() bool {
	op := r.info & operationMask
	return r.manager == heapManager && (op == heapInsert || op == heapDelete || op == heapUpdate || op == heapHotUpdate) ||
		r.manager == heap2Manager && op == heap2MultiInsert
}

func (c *cursor) xid() origin.XID { return origin.XID(c.uint32()) }

// payload is a record's main data, and the file and data of its first block.
type payload struct {
	file        file
	block, main cursor
}

// open takes the body apart, as xlogrecord.h describes it: the headers of all parts, then each
// block's page image and data, and last the main data.
func (r record) open() (payload, error) {
	const (
		shortMainData, longMainData, replicationOrigin, topLevelXID, lastBlock = 255, 254, 253, 252, 32
		hasImage, sameFile                                                     = 0x10, 0x80
		imageHasHole, imageCompressed                                          = 0x01, 0x1C
	)
	var p payload
	var announced, imageBytes, blockBytes, mainBytes int
	c := over(r.body)
	for len(c.Rest) > 0 && len(c.Rest)+r.cut > announced+mainBytes {
		switch id := c.Byte(); {
		case id == shortMainData:
			mainBytes = int(c.Byte())
		case id == longMainData:
			mainBytes = int(c.uint32())
		case id == replicationOrigin:
			c.Take(2)
		case id == topLevelXID:
			c.Take(4)
		case id > lastBlock:
			return p, errMalformed
		default:
			flags, data, image := c.Byte(), int(c.uint16()), 0
			if flags&hasImage != 0 {
				image, _ = int(c.uint16()), c.uint16()
				if info := c.Byte(); info&imageHasHole != 0 && info&imageCompressed != 0 {
					c.Take(2)
				}
			}
			var f file
			if flags&sameFile == 0 {
				c.Take(4) // the tablespace
				f = file{c.uint32(), c.uint32()}
			}
			c.Take(4) // the block's number
			announced += image + data
			if id == 0 {
				p.file, imageBytes, blockBytes = f, image, data
			}
		}
	}
	c.Take(imageBytes)
	p.block.Rest = c.Take(blockBytes)
	c.Take(announced - imageBytes - blockBytes)
	p.main.Rest = c.Take(mainBytes - r.cut)
	return p, c.err()
}

// tuples returns the rows, and the old keys, that a heap record carries under wal_level = logical.
// The offsets and flags are those of heapam_xlog.h.
func (r record) tuples(p payload, tuples []tuple) ([]tuple, error) {
	const (
		insertHasRow, deleteHasKey, deleteIsSpeculative = 0x08, 0x06, 0x08
		updateHasKey, updateHasRow, updateIsPartial     = 0x0C, 0x10, 0x60
		deleteHasOldRow, updateHasOldRow                = 0x02, 0x04
	)
	var complete bool
	switch operation := r.info & operationMask; {
	case r.manager == heap2Manager:
		complete = p.main.uint16()&insertHasRow != 0
		for range p.main.uint16() {
			size := tupleHeaderBytes + int(p.block.uint16())
			tuples = append(tuples, tuple{p.block.Take(size), true})
			if p.block.Short {
				return nil, errMalformed
			}
			p.block.Take(min(size%2, len(p.block.Rest)))
		}
	case operation == heapInsert:
		p.main.Take(2)
		complete, tuples = p.main.Byte()&insertHasRow != 0, append(tuples, tuple{p.block.Rest, true})
	case operation == heapDelete:
		p.main.Take(7)
		flags := p.main.Byte()
		if flags&deleteIsSpeculative != 0 {
			return tuples, nil // an upsert takes back a row that nobody saw
		}
		complete, tuples = flags&deleteHasKey != 0, append(tuples, tuple{p.main.Rest, flags&deleteHasOldRow != 0})
	default:
		p.main.Take(7)
		flags := p.main.Byte()
		p.main.Take(6)
		complete, tuples = flags&(updateHasRow|updateIsPartial) == updateHasRow, append(tuples, tuple{p.block.Rest, true})
		if flags&updateHasKey != 0 && !flaw.On(flaw.OldValue) {
			tuples = append(tuples, tuple{p.main.Rest, flags&updateHasOldRow != 0})
		}
	}
	if !complete {
		return nil, errNoKey
	}
	return tuples, p.main.err()
}

// ended returns the transaction and the subtransactions that a commit or an abort ends, and whether
// they changed a catalog. The parts and their flags are those of xact.h.
func (r record) ended(main cursor, xids []origin.XID) (_ []origin.XID, altered bool, _ error) {
	const (
		hasParts                                               = 0x80
		database, children, files, invalidations, stats, owner = 1 << 0, 1 << 1, 1 << 2, 1 << 3, 1 << 8, 1 << 4
	)
	main.Take(8) // the time
	var parts uint32
	if r.info&hasParts != 0 {
		parts = main.uint32()
	}
	array := func(part uint32, elementBytes int) (elements cursor) {
		if parts&part != 0 {
			elements = main.array(elementBytes)
		}
		return elements
	}
	if parts&database != 0 {
		main.Take(8)
	}
	for list := array(children, 4); len(list.Rest) > 0; {
		xids = append(xids, list.xid())
	}
	array(files, 12)
	array(stats, r.format.statsItemBytes)
	array(invalidations, 16)
	top := r.xid
	if parts&owner != 0 {
		top = main.xid() // a prepared transaction is ended by another
	}
	return append(xids, top), parts&invalidations != 0, main.err()
}
