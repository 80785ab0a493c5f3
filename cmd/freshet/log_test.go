package main

import (
	"encoding/json"
	"io"
	"testing"
)

func TestALogThatNobodyReadsHoldsNothingUpAndCountsWhatItDrops(t *testing.T) {
	t.Parallel()
	r, w := io.Pipe()
	logger, flush, err := newLogger(w, "json", "info")
	if err != nil {
		t.Fatal(err)
	}
	const written = 2 * logBacklog
	for range written {
		logger.Info("line")
	}
	flush()

	kept, dropped := 0, 0
	for decoder := json.NewDecoder(r); kept+dropped < written; {
		var line struct{ Lines int }
		if err := decoder.Decode(&line); err != nil {
			t.Fatal(err)
		}
		if dropped += line.Lines; line.Lines == 0 {
			kept++
		}
	}
	if kept < logBacklog || dropped == 0 || kept+dropped != written {
		t.Errorf("of %d lines, %d were kept and %d reported as dropped", written, kept, dropped)
	}
}
