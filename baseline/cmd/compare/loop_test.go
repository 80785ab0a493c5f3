package main

import (
	"strings"
	"testing"
	"time"
)

func TestTheFloorGivesEachCallerItsRowAndEnds(t *testing.T) {
	cost, err := timeLoop(t.Context(), newFloor(), 1_000_000, 200*time.Millisecond)
	if err != nil || cost.LoopMicros <= 0 || cost.LoopPerSecond <= 0 {
		t.Errorf("got %+v, %v", cost, err)
	}
}

type oneRow struct{}

func (oneRow) get(int, string) ([]byte, error) { return []byte(`{"id":7` + floorRowEnd), nil }

func (oneRow) release() {}

func TestAnotherKeysRowEndsTheLoop(t *testing.T) {
	if _, err := timeLoop(t.Context(), oneRow{}, 1000, time.Hour); err == nil || !strings.Contains(err.Error(), "returned") {
		t.Errorf("got %v", err)
	}
}
