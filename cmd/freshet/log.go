package main

import (
	"fmt"
	"io"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	logBacklog = 4096 // lines
	// logPatience is how long a stopping node waits for its last lines to be taken.
	logPatience = time.Second
)

// newLogger returns a logger that never waits for w, since a node logs from the thread that
// answers reads. flush waits briefly for the lines so far.
func newLogger(w io.Writer, format, levelName string) (_ *slog.Logger, flush func(), _ error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(levelName)); err != nil {
		return nil, nil, fmt.Errorf("--log-level must be debug, info, warn or error, not %q", levelName)
	}
	asJSON, err := parseChoice(format, "json", "text")
	if err != nil {
		return nil, nil, fmt.Errorf("--log-format: %w", err)
	}
	logTo := func(w io.Writer) *slog.Logger {
		if asJSON {
			return slog.New(slog.NewJSONHandler(w, &slog.HandlerOptions{Level: level}))
		}
		return slog.New(slog.NewTextHandler(w, &slog.HandlerOptions{Level: level}))
	}
	q := &logQueue{w: w, jobs: make(chan func(), logBacklog)}
	go q.run(logTo(w))
	return logTo(q), q.flush, nil
}

// logQueue writes lines in the background, and drops those that it has no room for.
type logQueue struct {
	w       io.Writer
	jobs    chan func()
	dropped atomic.Int64
}

func (q *logQueue) Write(p []byte) (int, error) {
	line := string(p)
	select {
	case q.jobs <- func() { _, _ = io.WriteString(q.w, line) }: // a log has nowhere to report its own failure
	default:
		q.dropped.Add(1)
	}
	return len(p), nil
}

func (q *logQueue) run(direct *slog.Logger) {
	for job := range q.jobs {
		if lines := q.dropped.Swap(0); lines > 0 {
			direct.Error("the log was not being read, so lines were dropped", "lines", lines)
		}
		job()
	}
}

func (q *logQueue) flush() {
	done := make(chan struct{})
	go func() { q.jobs <- func() { close(done) } }()
	select {
	case <-done:
	case <-time.After(logPatience):
	}
}
