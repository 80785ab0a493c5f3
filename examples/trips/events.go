package main

import (
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/freshet/freshet"
)

//go:embed live.html
var livePage []byte

// beat is how often a quiet stream shows that it is alive. The page stops believing its trip after three of those.
const beat = time.Second

// streamTrip sends a trip as server-sent events, in place of polls. A real service checks here that the caller may see it.
func streamTrip(w http.ResponseWriter, call *http.Request) {
	r, err := parse(call)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	ctx, events := r.Context(), make(chan string)
	go func() {
		defer close(events)
		for row, err := range freshet.SessionFrom(ctx).Watch(ctx, r.key()) {
			if ctx.Err() == nil {
				events <- eventOf(freshet.Decode[Trip](row, err))
			}
		}
	}()
	w.Header().Set("Content-Type", "text/event-stream")
	w.Header().Set("Cache-Control", "no-store")
	for open := true; open; {
		event := "event: beat\ndata:\n\n"
		select {
		case event, open = <-events:
		case <-time.After(beat):
		}
		fmt.Fprint(w, event)
		_ = http.NewResponseController(w).Flush() // If the caller has left, ctx ends the watch.
	}
}

func eventOf(trip *Trip, err error) string {
	if errors.Is(err, freshet.ErrNotCurrent) {
		return "event: stale\ndata: waiting for the cache\n\n"
	} else if err != nil {
		name := "stale"
		if errors.Is(err, freshet.ErrWriteLost) {
			name = "lost" // The session is told only once.
		}
		_, reason := explain(err)
		return "event: " + name + "\ndata: " + reason + "\n\n"
	}
	text, _ := json.Marshal(trip) // It holds only numbers and strings.
	return fmt.Sprintf("event: trip\ndata: %s\n\n", text)
}
