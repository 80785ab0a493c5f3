package probe

import (
	"strconv"
	"strings"
	"time"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/catalog"
)

// reply hands out the rows of a probe in order. After a mistake it gives zeros and keeps err.
type reply struct {
	rows [][]string
	err  error
}

// positions is a row of the statement freshet_positions. On a primary, replayed is the flush LSN.
type positions struct {
	primary             bool
	replayed, received  wal.LSN
	clock               origin.ServerTime
	syncSetting         string
	commitSetting       string
	currency            string
	inserted, recovered wal.LSN
	receiver            origin.PID
	// restores says that the server has a restore_command.
	restores bool
	// loaded is when the session last read the settings.
	loaded origin.ServerTime
}

// streams reports whether a replica is replaying what its receiver brings. It ends the receiver before it turns to
// the archive, unless that waits at the end of a timeline. The next one begins with no commit, so replay is ahead before any shows.
func (p positions) streams() bool { return p.receiver != 0 && p.replayed <= p.received }

func (r *reply) positions() positions {
	row := r.row(12)
	return positions{
		primary:       row[0] == "f",
		replayed:      wal.LSN(r.number(row[1])),
		received:      wal.LSN(r.number(row[2])),
		clock:         origin.ServerTime(r.number(row[3])),
		syncSetting:   row[4],
		commitSetting: row[5],
		inserted:      wal.LSN(r.number(row[6])),
		recovered:     wal.LSN(r.number(row[7])),
		currency:      row[8],
		receiver:      origin.PID(r.number(row[9])),
		restores:      row[10] == "t",
		loaded:        origin.ServerTime(r.number(row[11])),
	}
}

// row returns the next row, which must have at least the given number of columns.
func (r *reply) row(columns int) []string {
	if len(r.rows) == 0 || len(r.rows[0]) < columns {
		r.err = errShape
		return make([]string, columns)
	}
	row := r.rows[0]
	r.rows = r.rows[1:]
	return row
}

func (r *reply) number(text string) uint64 {
	n, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		r.err = errShape
	}
	return n
}

// lsn takes NULL for zero.
func (r *reply) lsn(text string) wal.LSN {
	if text == "" {
		return 0
	}
	lsn, err := wal.ParseLSN(text)
	if err != nil {
		r.err = errShape
	}
	return lsn
}

func (r *reply) time(text string) origin.ServerTime {
	t, err := time.Parse(time.DateTime+"Z07", text)
	if err != nil {
		r.err = errShape
	}
	return origin.ServerTime(t.UnixMicro())
}

// sign reads the rows of catalog.ExecuteSign.
func (r *reply) sign() string {
	var values []string
	for r.err == nil {
		row := r.row(1)
		if values = append(values, row...); catalog.EndsSign(row) {
			break
		}
	}
	return strings.Join(values, " ")
}

// snapshot reads the row of freshet_snapshot, which gives the first unused id by the age of the first that there is.
func (r *reply) snapshot(sample *origin.Sample) {
	const firstXID = 3
	row := r.row(2)
	snapshot, snapshotErr := postgres.ParseSnapshot(row[0])
	age, ageErr := strconv.ParseInt(row[1], 10, 32)
	if snapshotErr != nil || ageErr != nil {
		r.err = errShape
	}
	sample.Snapshot, sample.UnusedXID, sample.OldestWriter = snapshot, origin.XID(firstXID+age), 0
	if oldest := origin.XID(snapshot.Oldest); oldest.Before(sample.UnusedXID) {
		sample.OldestWriter = oldest
	}
}
