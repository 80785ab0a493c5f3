package scout

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres"
)

// A survey first reads nearLog bytes, and then ever more whole files. It gives up at farLog.
const nearLog, farLog = 64 << 10, 64 << 20

var (
	errArrived = errors.New("the survey has read far enough")
	errNoStamp = fmt.Errorf("the last %d MB of log have no commit or checkpoint", farLog>>20)
)

// Survey reads a landmark from a member's log, and those of the request's later positions that it reaches.
func Survey(ctx context.Context, target postgres.Target, request origin.SurveyRequest) (_ origin.Surveyed, also []origin.Surveyed, err error) {
	// The file before may have been removed, so none is begun without need.
	from := max(request.Through-request.Through%pageBytes-nearLog, fileBefore(request.Through, request.Segment))
	for ; err == nil && from+farLog >= request.Through; from = fileBefore(from, request.Segment) {
		var found []origin.Surveyed
		if found, err = lastStamps(ctx, target, request, from); len(found) > 0 && found[0].Stamp != 0 {
			return found[0], found[1:], nil
		}
	}
	none := origin.Surveyed{Landmark: origin.Landmark{Through: request.Through}}
	return none, nil, fmt.Errorf("survey of %s: %w", target, cmp.Or(context.Cause(ctx), err, errNoStamp))
}

// fileBefore returns the start of the file that has the last byte before a position.
func fileBefore(lsn, segment wal.LSN) wal.LSN { return lsn - 1 - (lsn-1)%segment }

// readThrough passes the records up to a position to note.
func readThrough(ctx context.Context, target postgres.Target, history wal.History, log *logReader, through wal.LSN, note func(record) error) error {
	sender, err := Connect(ctx, target, postgres.Survey)
	if err != nil {
		return err
	}
	err = readLog(ctx, sender, history, log, func(data []byte) error {
		if err := log.read(data[:min(wal.LSN(len(data)), through-log.at)], note); err != nil || log.at < through {
			return err
		}
		return errArrived
	})
	if errors.Is(err, errArrived) {
		return nil
	}
	return cmp.Or(err, errShutdown)
}

// lastStamps reads from the start of a page, and returns a landmark for each position that it has passed, even with an error.
// One has no stamp if no record before it has.
func lastStamps(ctx context.Context, target postgres.Target, request origin.SurveyRequest, from wal.LSN) (found []origin.Surveyed, _ error) {
	positions := append([]wal.LSN{request.Through}, request.Also...)
	var last origin.Surveyed
	passAllBefore := func(end wal.LSN) {
		for len(found) < len(positions) && positions[len(found)] < end {
			last.Through = positions[len(found)]
			found = append(found, last)
		}
	}
	note := func(r record) error {
		passAllBefore(r.end)
		stamp, relayed, err := r.stamp()
		if stamp != 0 {
			last.Stamp, last.Relayed = stamp, relayed
		}
		return err
	}
	log := newLogReader(from, request.Segment)
	log.seeking = true
	err := readThrough(ctx, target, request.History, log, positions[len(positions)-1], note)
	if err == nil {
		passAllBefore(wal.Never)
	}
	return found, err
}

// stamp is zero unless the record is a commit or a checkpoint. A commit's is the same as in a stream.
func (r record) stamp() (_ origin.Stamp, relayed bool, _ error) {
	const hasParts, hasOrigin, timeBytes = 0x80, 1 << 5, 8
	op := r.info & operationMask
	isCommit := r.manager == transactionManager && (op == commit || op == commitPrepared)
	if r.manager == logManager && r.info&0xF0 <= onlineCheckpoint {
		return origin.StampOf(r.end, xxhash.Sum64(r.body)), false, nil // Its time is in seconds, so its counters must help.
	} else if !isCommit {
		return 0, false, nil
	}
	p, err := r.open()
	whole := p.main.Rest
	time := p.main.Little(timeBytes)
	relayed = r.info&hasParts != 0 && p.main.uint32()&hasOrigin != 0
	if relayed {
		// For a subscription's commit, a stream gives the publisher's time, which is the record's last part.
		time = binary.LittleEndian.Uint64(whole[len(whole)-timeBytes:])
	}
	return origin.StampOf(r.end, time), relayed, cmp.Or(err, p.main.err())
}
