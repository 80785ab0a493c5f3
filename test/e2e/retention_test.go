package e2e

import (
	"fmt"
	"testing"
)

// No new connection can be made here, as after a change of password.
func TestAForgottenTransactionCannotMakeASlotFillTheDisk(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		l.store.Settings = map[string]string{
			"max_slot_wal_keep_size": "-1", "max_wal_size": "32MB", "min_wal_size": "32MB", "max_prepared_transactions": "1",
		}
		s := deploy(t, l).shards[0]
		s.streamed(s.Members)
		s.exec("ALTER ROLE freshet NOLOGIN")
		s.exec("BEGIN; UPDATE trips SET rev = 1 WHERE id = 0; PREPARE TRANSACTION 'forgotten'")
		for id := 1; id <= 10; id++ {
			s.exec(fmt.Sprintf("UPDATE trips SET rev = 1 WHERE id = %d; SELECT pg_switch_wal()", id))
		}
		for _, m := range s.Members {
			s.await(m, "SELECT "+countTierSlots+" = 0")
		}
	})
}
