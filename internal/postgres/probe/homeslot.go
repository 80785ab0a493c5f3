package probe

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

// A home slot is a physical replication slot that reserves no WAL. The nodes' role can make one on a standby too, with no
// transaction id and no record in the log, and it outlasts a crash.
//
// Its name is freshet_OID_directory_KIND_HASH, with the database's oid and the hash of a home. It begins as the name of the
// set-up's own slot does, because freshet.replicas() takes every other physical slot for a standby's.
const (
	// HomeSlotPattern is a regular expression for such names.
	HomeSlotPattern = `^freshet_[0-9]+_directory_(home|lone)_[0-9a-f]+$`
	// A slot is of one kind if the records are in etcd, and of the other if they are in a single node's memory.
	clusterKind, loneKind = "home", "lone"
)

// homeSlotInterval is how often a session looks whether its slot is still there, and tries again to make one. Patroni drops it at each restart.
const homeSlotInterval = time.Second

// homeSlots is what a session knows of its database's home slots.
type homeSlots struct {
	// names were found at lookedAt, and are sorted.
	names    []string
	lookedAt time.Time
	// failure is why the slot could not be made, at failedAt.
	failure  error
	failedAt time.Time
}

// homeSlotsSQL gives one row, with the names of the database's home slots.
func (s *connection) homeSlotsSQL() string {
	return fmt.Sprintf(`SELECT coalesce(string_agg(slot_name, ' ' ORDER BY slot_name), '') FROM pg_get_replication_slots()
WHERE starts_with(slot_name, 'freshet_%d_') AND slot_name ~ '%s';`, s.database, HomeSlotPattern)
}

func (s *connection) homeSlotPrefix(kind string) string {
	return fmt.Sprintf("freshet_%d_directory_%s_", s.database, kind)
}

func (s *connection) homeSlotName(home placement.HomeID, lone bool) string {
	kind := clusterKind
	if lone {
		kind = loneKind
	}
	return fmt.Sprintf("%s%016x", s.homeSlotPrefix(kind), xxhash.Sum64String(string(home)))
}

// judgeHomeSlots says whose the slots are. One of a former home is not foreign, but is to be replaced.
func (s *connection) judgeHomeSlots(names []string, stand Stand) origin.HomeSlot {
	var own []string
	for _, home := range stand.Homes {
		own = append(own, s.homeSlotName(home, stand.Lone))
	}
	foreign := func(name string) bool { return !slices.Contains(own, name) }
	strangers := func(name string) bool { return foreign(name) && !s.mayHaveLeft(name, stand) }
	switch {
	case slices.ContainsFunc(names, strangers):
		return origin.StrangersSlot
	case slices.ContainsFunc(names, foreign):
		return origin.OtherSlot
	case slices.Equal(names, own[len(own)-1:]), len(names) == 0 && !stand.SpeaksForMembers:
		return origin.OwnSlot
	}
	return origin.NoSlot
}

// mayHaveLeft reports whether a slot may be from before the stand's cluster restarted. A node without etcd does not know its earlier homes.
func (s *connection) mayHaveLeft(name string, stand Stand) bool {
	if stand.Lone {
		return strings.HasPrefix(name, s.homeSlotPrefix(loneKind))
	}
	return slices.ContainsFunc(stand.Renamed, func(home placement.HomeID) bool { return name == s.homeSlotName(home, false) })
}

// replaceHomeSlots makes the stand's slot in place of those that were seen. It also drops those of databases that are gone.
// A failure leaves the session as it is, and may only mean that the other keeper was first.
func (s *connection) replaceHomeSlots(ctx context.Context, seen []string, stand Stand) error {
	name := sqltext.Literal(s.homeSlotName(stand.home(), stand.Lone))
	create := fmt.Sprintf(`SELECT pg_create_physical_replication_slot(%[1]s)
WHERE NOT EXISTS (SELECT FROM pg_get_replication_slots() WHERE slot_name = %[1]s)`, name)
	drop := fmt.Sprintf(`SELECT pg_drop_replication_slot(slot_name) FROM pg_get_replication_slots() WHERE slot_name ~ '%s' AND slot_name <> %s
  AND (slot_name = ANY (string_to_array(%s, ' ')) OR split_part(slot_name, '_', 2) NOT IN (SELECT oid::text FROM pg_database))`,
		HomeSlotPattern, name, sqltext.Literal(strings.Join(seen, " ")))

	// The new slot comes first, so that a crash does not leave the member with none. A server with no room gets it afterwards.
	s.task.Leave()
	if _, err := postgres.Query(ctx, s.conn, create+";"+drop); err == nil {
		return nil
	}
	_, err := postgres.Query(ctx, s.conn, drop+";"+create)
	return err
}
