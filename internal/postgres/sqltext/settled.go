package sqltext

import "strings"

// Settled returns an expression that is true only if no transaction outside the statement's
// snapshot has replaced or deleted a row, on a primary. The row is named by its table's alias.
//
// A writer puts its id in the old row's xmax before it commits. But a lock or an abort leaves one
// there too, as does ON CONFLICT DO UPDATE, and that is harmless once its transaction has ended
// inside the snapshot. Snapshots do not list subtransactions. So an id counts if it is older than
// all that were running, or else if it has ended and all that could be its parent still run.
//
// SQL cannot tell a transaction's id from a multixact's, so a number that could be either must
// pass as both.
func Settled(alias string) string { return strings.ReplaceAll(settled, "@", alias) }

const (
	oldestRunning = `age(pg_snapshot_xmin(pg_current_snapshot())::xid)`
	firstUnseen   = `pg_snapshot_xmax(pg_current_snapshot())`
	// wideXmax is xmax as an xid8, if it is shortly before firstUnseen.
	wideXmax = `(` + firstUnseen + `::text::bigint + age(` + firstUnseen + `::xid) - age(@.xmax))::text::xid8`

	// The parents are asked last, since one may commit at any moment.
	mayBeUnseen = `CASE WHEN age(@.xmax) > ` + oldestRunning + ` THEN false
    WHEN age(@.xmax) <= age(` + firstUnseen + `::xid) THEN true
    WHEN pg_xact_status(` + wideXmax + `) = 'in progress' THEN true
    ELSE EXISTS (SELECT FROM pg_snapshot_xip(pg_current_snapshot()) parent
      WHERE age(parent::xid) >= age(@.xmax) AND pg_xact_status(parent) <> 'in progress') END`

	settled = `CASE WHEN @.xmax = '0' THEN true
  WHEN ` + mayBeUnseen + ` THEN false
  WHEN mxid_age(@.xmax) NOT BETWEEN 1 AND
    mxid_age((SELECT datminmxid FROM pg_database WHERE datname = current_database())) THEN true
  ELSE NOT EXISTS (SELECT FROM pg_get_multixact_members(@.xmax) member
    WHERE member.mode IN ('upd', 'nokeyupd') AND age(member.xid) <= ` + oldestRunning + `) END`
)
