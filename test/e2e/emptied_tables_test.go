package e2e

import (
	"errors"
	"strings"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/knownbug"
)

const (
	badgeTriggersOff = "ALTER TABLE freshet.badge DISABLE TRIGGER ALL;"
	badgeTriggersOn  = "ALTER TABLE freshet.badge ENABLE TRIGGER ALL;"
	// deleteAndLoad is a restore of all data that changes no file and no definition.
	deleteAndLoad = `CREATE TEMP TABLE saved AS TABLE freshet.badge; DELETE FROM freshet.badge; INSERT INTO freshet.badge TABLE saved; DROP TABLE saved;
		UPDATE trips SET rev = 0;`
)

func TestARunningNodeReportsARestoreOfDataThatOnlyDeletes(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo)
	s := c.shards[0]
	loser := c.tokenOf(s.Primary(), 1, 1)
	c.follows("trips:1", tripRow(1, 1))
	s.exec(deleteAndLoad)
	c.follows("trips:1", tripRow(1, 0))
	c.isToldOnce(loser, "trips:1", tripRow(1, 0))
}

func TestARestoreOfDataThatNoTriggerSawIsRefusedUntilItIsNoted(t *testing.T) {
	t.Parallel()
	c := withNoEventTriggers(t, "trips", "interlock: off")
	s := c.shards[0]
	loser := c.tokenOf(s.Primary(), 1, 1)
	c.killNodes()
	s.exec(badgeTriggersOff + deleteAndLoad + badgeTriggersOn)
	c.launch()
	eventually(t, func() error {
		row, err := c.client.Get(t.Context(), "trips:1")
		return complain(err != nil && strings.Contains(err.Error(), "was restored from a dump"), "got %s, %v", row, err)
	})
	s.exec(publish)
	kept := c.tokenOf(s.Primary(), 2, 1)
	c.follows("trips:1", tripRow(1, 0))
	c.isToldOnce(loser, "trips:1", tripRow(1, 0))
	c.reads(c.resume(kept).Get, "trips:2", tripRow(2, 1))
}

func TestAWriteBeforeSuchARestoreIsNotedIsKept(t *testing.T) {
	t.Parallel()
	c := withNoEventTriggers(t, "trips", "")
	s := c.shards[0]
	c.killNodes()
	s.exec(badgeTriggersOff + deleteAndLoad + badgeTriggersOn)
	survivor := c.tokenOf(s.Primary(), 1, 1)
	s.exec(publish)
	c.launch()
	c.follows("trips:1", tripRow(1, 1))
	_, err := c.answer(c.resume(survivor).Get, "trips:1")
	if !errors.Is(err, freshet.ErrWriteLost) {
		check(t, err)
	}
	knownbug.Expect(t, "X605", err)
}
