// Package history is the record of an audit: what clients sent and got, and what the servers said
// of themselves. It holds observations only. Judging them is package check's job.
package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

// Time counts from the start of the recording, on the recorder's monotonic clock.
type Time = time.Duration

// Rev numbers a transaction. The writes of one key take effect in the order of their Revs.
type Rev int64

// Session names a chain of operations, each given the token of the one before. Zero is none.
type Session int

// Header describes the cluster and the load.
type Header struct {
	// Quorum says that no failover may lose a write that was acknowledged or read.
	Quorum      bool
	OriginLimit int
	// ReadOnly says that nothing but the tier could take a transaction id while Samples were taken.
	ReadOnly bool
	// Needs lists what the record must show for its trial to have tested anything.
	Needs []Sign `json:",omitempty"`
}

// Sign is a trace that some part of the tier was at work.
type Sign string

// The signs.
const (
	ReportedLosses Sign = "reported losses"
	Scouts         Sign = "samples with a scout"
	SharedGets     Sign = "shared gets"
	SlowRows       Sign = "large rows read slowly"
	Floods         Sign = "seconds of flood"
	DeepPipelines  Sign = "deep pipelines answered"
	ShedReads      Sign = "reads shed for lack of CPU time"
	SpentLimit     Sign = "shards with their limit spent"
)

// Row is the state of a key. The zero Row is an absent one.
type Row struct {
	Rev Rev `json:",omitempty"`
	// Body is the MD5 of that column.
	Body string `json:",omitempty"`
}

// Outcome is what a client learned of an operation.
type Outcome string

// The outcomes of writes, then those of reads.
const (
	Acknowledged Outcome = "acknowledged"
	RolledBack   Outcome = "rolled back"
	Unknown      Outcome = "unknown"

	Answered Outcome = "answered"
	// Refused is any failure that invites a retry.
	Refused Outcome = "refused"
	Lost    Outcome = "lost"
	// Broken is any other error, or a value that is not a row of that key.
	Broken Outcome = "broken"
)

// Write is a transaction.
type Write struct {
	Rev  Rev
	Kind string
	// Start is when the commit was sent.
	Start, End Time
	Outcome    Outcome
	Rows       map[int64]Row
	// Session is set if the write's token was added to it.
	Session Session `json:",omitempty"`
	Token   string  `json:",omitempty"`
}

// Mode is the kind of a read.
type Mode string

// The modes. Final and Stored are the last look at each key, in the cache and in the database.
const (
	Single Mode = "single"
	Multi  Mode = "multi"
	Strict Mode = "strict"
	Final  Mode = "final"
	Stored Mode = "stored"
)

// Read is the read of one key.
type Read struct {
	Key        int64
	Mode       Mode
	Via        string
	Start, End Time
	Outcome    Outcome
	Row        Row
	Error      string `json:",omitempty"`
	// Added is how many of History.Added the row shows.
	Added int `json:",omitempty"`
	// Slow marks a large row that its client was slow to take.
	Slow bool `json:",omitempty"`
	// Repeats counts further reads of the key in the same call that got the same reply.
	Repeats int `json:",omitempty"`
	// Fresh is how long after Start the node said that the row stays within the staleness bound.
	Fresh time.Duration `json:",omitempty"`
	// The read carried the token that Session had at AsOf. A Borrowed token is another actor's,
	// and the one that comes back is thrown away.
	Session  Session `json:",omitempty"`
	AsOf     Time    `json:",omitempty"`
	Borrowed bool    `json:",omitempty"`
	Token    string  `json:",omitempty"`
	Next     string  `json:",omitempty"`
}

// Sample is what a member's statistics views showed.
type Sample struct {
	At      Time
	Member  string
	Primary bool
	LSN     int64
	NextXID int64
	// Slots has the restart position of each logical slot, and Lasting counts those not temporary.
	Slots   []int64
	Lasting int
	// WithXID and Synchronous count the tier's backends that hold a transaction id, and that
	// could acknowledge a commit.
	WithXID, Synchronous int
	// Senders counts the tier's WAL senders, of which Scouts are some.
	Senders, Scouts int `json:",omitempty"`
	// Connections counts the tier's backends that are not WAL senders.
	Connections int `json:",omitempty"`
	// Locking names the tier's transactions that hold a lock on the table.
	Locking []string `json:",omitempty"`
}

// Lookups has the time of each key lookup in a member's log, in milliseconds of its wall clock.
type Lookups struct {
	Shard  int
	Millis []int64
}

// Fault is an injected fault. Nothing is excused by one: it is recorded to explain violations.
type Fault struct {
	What       string
	Start, End Time
	Error      string `json:",omitempty"`
}

// Span is a stretch of time.
type Span struct{ Start, End Time }

// Shutdown is the time that a member took for a fast shutdown.
type Shutdown struct {
	Member string
	Took   time.Duration
}

// History is a whole record. Each line of a file is a History too, and they add up.
type History struct {
	Header *Header `json:",omitempty"`
	Writes []Write `json:",omitempty"`
	Reads  []Read  `json:",omitempty"`
	// Survivors are the transactions that the shards held at the end.
	Survivors []Rev      `json:",omitempty"`
	Samples   []Sample   `json:",omitempty"`
	Lookups   []Lookups  `json:",omitempty"`
	Faults    []Fault    `json:",omitempty"`
	Shutdowns []Shutdown `json:",omitempty"`
	// Unpublished has the times at which the table was taken out of a publication.
	Unpublished []Span `json:",omitempty"`
	// Added has the time that it took to add each column to all shards.
	Added []Span `json:",omitempty"`
	// LocalHits has, for each client of a node's memory, how many reads it answered from there.
	LocalHits []int `json:",omitempty"`
	// Shared is the Go clients' count of reads that shared another's request.
	Shared int `json:",omitempty"`
}

// Load reads files, and adds them up.
func Load(paths ...string) (*History, error) {
	h := &History{}
	for _, path := range paths {
		if err := h.load(path); err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
	}
	if h.Header == nil {
		return nil, errors.New("the record has no header")
	}
	return h, nil
}

func (h *History) load(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for lines := json.NewDecoder(file); ; {
		var part History
		if err := lines.Decode(&part); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if part.Header != nil {
			h.Header = part.Header
		}
		h.Writes = append(h.Writes, part.Writes...)
		h.Reads = append(h.Reads, part.Reads...)
		h.Survivors = append(h.Survivors, part.Survivors...)
		h.Samples = append(h.Samples, part.Samples...)
		h.Lookups = append(h.Lookups, part.Lookups...)
		h.Faults = append(h.Faults, part.Faults...)
		h.Shutdowns = append(h.Shutdowns, part.Shutdowns...)
		h.Unpublished = append(h.Unpublished, part.Unpublished...)
		h.Added = append(h.Added, part.Added...)
		h.LocalHits = append(h.LocalHits, part.LocalHits...)
		h.Shared += part.Shared
	}
}

// Log writes a record, and keeps its clock. It is safe for concurrent use.
type Log struct {
	began time.Time
	mu    sync.Mutex
	file  *os.File
	out   *bufio.Writer
}

// Create starts a record.
func Create(path string) (*Log, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return &Log{began: time.Now(), file: file, out: bufio.NewWriterSize(file, 1<<20)}, nil
}

// Now reads the record's clock.
func (l *Log) Now() Time { return time.Since(l.began) }

// Add appends to the record. Close reports a failure.
func (l *Log) Add(part History) {
	line, err := json.Marshal(part)
	if err != nil {
		panic(err) // A History holds only strings and numbers.
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	_, _ = l.out.Write(append(line, '\n'))
}

// Close completes the file.
func (l *Log) Close() error { return errors.Join(l.out.Flush(), l.file.Close()) }
