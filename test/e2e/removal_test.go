package e2e

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// removalSteps returns the manual's blocks of SQL: the one for the primary, and any for every member.
func removalSteps(t *testing.T) (steps []string) {
	page, err := os.ReadFile("../../docs/interlock.md")
	check(t, err)
	_, section, _ := strings.Cut(string(page), "## Removing it\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, block := range regexp.MustCompile("(?s)```sql\n(.*?)```").FindAllStringSubmatch(section, -1) {
		steps = append(steps, block[1])
	}
	return steps
}

func TestRemovingFreshetByTheManualLeavesNoSlotOfItsOwnAndDropsNoOther(t *testing.T) {
	t.Parallel()
	c := deploy(t, asyncPair)
	s, steps := c.shards[0], removalSteps(t)
	const neighbours = "freshet_1_directory_home_ab" // of a shard in another database
	for _, m := range s.Members {
		s.await(m, "SELECT EXISTS (SELECT FROM pg_replication_slots WHERE "+isHomeSlot+")")
		pgtest.Exec(t, m, "SELECT pg_create_physical_replication_slot('"+neighbours+"')")
	}
	c.stopAllNodes()

	for statement := range strings.Lines(steps[0]) {
		s.exec(statement)
	}
	for _, m := range s.Members {
		for _, step := range steps[1:] {
			pgtest.Exec(t, m, step)
		}
		s.await(m, "SELECT array_agg(slot_name::text) IS NOT DISTINCT FROM '{"+neighbours+"}' FROM pg_replication_slots WHERE slot_name LIKE 'freshet%'")
	}
}
