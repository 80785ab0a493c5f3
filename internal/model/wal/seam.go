package wal

// Seam is where one run of a primary took up the log of the runs before it. What they had flushed past it is gone.
//
// That is known only within bounds. A crash can leave half a record flushed, which recovery does not replay and the new
// run writes after, so no write is lost though the log that was replayed ends short. Such a flush ends at a page boundary.
type Seam struct {
	// The run kept every whole record up to Replayed and none after it, and began to write at or before Resumed.
	Replayed, Resumed LSN
}

// Page is the size of a page of the log in all usual builds of PostgreSQL. With smaller pages, a Seam's Replayed must be its Resumed.
const Page = 8192

// SmallestSegment divides the size of every segment of the log.
const SmallestSegment = 1 << 20

// Reset is where the replay of a log ends that pg_resetwal has thrown away. Nothing says which of its writes had reached the tables.
const Reset LSN = 1

// SeamAt returns a seam that is known exactly, or only by its upper bound.
func SeamAt(lsn LSN) Seam { return Seam{lsn, lsn} }

// Lacks reports whether log that an earlier run had flushed as far as this is sure to be cut short.
func (s Seam) Lacks(flushed LSN) bool {
	return flushed > s.Resumed || flushed > s.Replayed && flushed%Page != 0
}

// Exact returns the seam of a run that is known to be a restore. It lacks all that was not replayed.
func (s Seam) Exact() Seam { return SeamAt(s.Replayed) }

// Min returns the seam that lacks what either of two does.
func (s Seam) Min(other Seam) Seam {
	return Seam{min(s.Replayed, other.Replayed), min(s.Resumed, other.Resumed)}
}

// CheckpointEnd returns where the record of a checkpoint ends that begins at a position.
func CheckpointEnd(at, segment LSN) LSN {
	const recordBytes, pageHeaderBytes, segmentHeaderBytes = 120, 24, 40
	switch {
	case at%segment+recordBytes > segment:
		return at + recordBytes + segmentHeaderBytes
	case at%Page+recordBytes > Page:
		return at + recordBytes + pageHeaderBytes
	}
	return at + recordBytes
}
