package e2e

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/model/origin"
)

func TestMissesOfLargeRowsKeepANodeWithinItsMemory(t *testing.T) {
	t.Parallel()
	const rows, allowed = 96, 32_000_000 + 300_000_000
	const value = "ARRAY[repeat(chr(1), 8000000)]" // small when stored, and six times as long in JSON
	l := solo.with(fmt.Sprintf(`CREATE TABLE one AS SELECT %s AS body;
			CREATE TABLE trips AS SELECT id::bigint, body FROM one, generate_series(1, %d) id; ALTER TABLE trips ADD PRIMARY KEY (id)`, value, rows), "trips")
	l.memory = "32MB"
	c := prepare(t, l)
	c.program = plain.Path(t) // the race detector multiplies a process's memory
	c.start(1)
	var reading sync.WaitGroup
	for id := 1; id <= rows; id++ {
		reading.Go(func() {
			for {
				if _, err := c.client.Get(t.Context(), tripKey(id)); errors.Is(err, freshet.ErrInvalid) {
					return
				} else if !freshet.Retryable(err) {
					t.Errorf("row %d is too large, but its read gave the error %v", id, err)
					return
				}
			}
		})
	}
	reading.Wait()
	if peak := c.peakMemory(c.nodes[0]); peak > allowed {
		t.Errorf("the node reached %d MB", peak/1e6)
	} else {
		t.Logf("the node reached %d MB", peak/1e6)
	}
}

func TestAnAddedColumnTakesACachedRowToItsLimitAndNoFurther(t *testing.T) {
	t.Parallel()
	for _, size := range []int{100, 500_000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			note := strings.Repeat("n", size)
			body := strings.Repeat("x", origin.MaxRowBytes-size-len(`{"id":1,"body":"","note":""}`))
			c := deploy(t, solo.with(fmt.Sprintf(`CREATE TABLE trips (id bigint PRIMARY KEY, body text);
				INSERT INTO trips VALUES (1, repeat('x', %d)), (2, repeat('x', %[1]d + 1)), (3, '')`, len(body)), "trips"))
			c.warm("trips:1", "trips:2")
			c.shards[0].exec(fmt.Sprintf("ALTER TABLE trips ADD note text DEFAULT repeat('n', %d)", size))
			c.follows("trips:3", `{"id":3,"body":"","note":"`+note+`"}`)
			c.reads(c.client.Get, "trips:1", `{"id":1,"body":"`+body+`","note":"`+note+`"}`)
			c.rejects("trips:2", "larger than")
		})
	}
}

func TestAFloodOfLargeRowsKeepsANodeWithinItsMemory(t *testing.T) {
	t.Parallel()
	const readers, readsEach, allowed = 200, 8, 64_000_000 + 300_000_000
	l := async.with(fmt.Sprintf(`CREATE TABLE one AS SELECT repeat('x', 2000000) AS body;
			CREATE TABLE trips AS SELECT id::bigint, body FROM one, generate_series(0, %d) id; ALTER TABLE trips ADD PRIMARY KEY (id)`, readers*readsEach), "trips")
	l.memory = "64MB"
	c := prepare(t, l)
	c.program = plain.Path(t)
	c.start(1)
	c.awaitFresh()
	var reading sync.WaitGroup
	for reader := range readers {
		reading.Go(func() {
			for turn := range readsEach {
				_, _ = call(c.nodes[0].addr, "GET", tripKey(turn*readers+reader)) // a refusal is as good as a row
			}
		})
	}
	reading.Wait()
	peak := c.peakMemory(c.nodes[0])
	t.Logf("the node reached %d MB", peak/1e6)
	check(t, complain(peak <= allowed, "that is too much"))
	// No row of the flood stays in the way of later ones.
	for id := range 50 {
		eventually(t, func() error {
			_, err := call(c.nodes[0].addr, "GET", tripKey(id))
			return err
		})
	}
}
