package check

import (
	"sync/atomic"
)

// column is when the rows that began on one shard gained the added column. Each time is set once.
type column struct{ sent, acked atomic.Int64 }

func newColumns(shards int) []column {
	columns := make([]column, shards)
	for i := range columns {
		columns[i].sent.Store(int64(never))
		columns[i].acked.Store(int64(never))
	}
	return columns
}

// Widening notes that a shard's rows may show the added column from now on.
func (c *Checker) Widening(shard int, now Time) {
	c.columns[shard].sent.CompareAndSwap(int64(never), int64(now))
}

// Widened notes that the column has been acknowledged wherever the shard's rows may be.
func (c *Checker) Widened(shard int, now Time) {
	c.columns[shard].acked.CompareAndSwap(int64(never), int64(now))
}

// judgeColumn holds a row to the added column as to a write.
func (c *Checker) judgeColumn(r Read, wide bool) {
	column := &c.columns[c.Share.Shard(r.Key)]
	switch acked := Time(column.acked.Load()); {
	case wide:
		if Time(column.sent.Load()) > r.End {
			c.reportRead(NeverWritten, r, "a column that had not been added")
		}
	case acked+Bound <= r.Start:
		c.reportRead(BoundedStaleness, r, "a row without the column that was added over 2 s earlier")
	case r.Strict && acked < r.Start:
		c.reportRead(StrictRead, r, "a row without the column that was added before it began")
	}
}
