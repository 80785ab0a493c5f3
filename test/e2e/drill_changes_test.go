package e2e

import (
	"fmt"
	"slices"
	"strings"
)

// drillChange is a change of the catalog, and the way back. In its SQL, $T is the round's table,
// $N that table's bare name, $L the table or else its partition 1, $K its key's columns, and $U a
// number that is used once.
type drillChange struct {
	name, do, undo string
	// on lists the tables that it suits. Empty means all.
	on string
	// gentle says that it neither waits for the table's writers nor blocks its readers.
	gentle bool
	// alone says that it cannot run in a transaction.
	alone bool
	// setUp says that an operator would run the set-up to mend it.
	setUp bool
	// While it is in effect, adds says that partition 3 exists, detaches that 1 is a table apart, and
	// extra that there is a column of that name.
	adds, detaches, extra bool
	// guarded says that the manual relies on the set-up's event trigger for it.
	guarded bool
}

// swapped returns SQL that exchanges two names, given a statement that renames one.
func swapped(rename, a, b, spare string) string {
	return fmt.Sprintf(rename+"; "+rename+"; "+rename, a, spare, b, a, spare, b)
}

// selfUndoing returns a change that a second run takes back.
func selfUndoing(c drillChange) drillChange {
	c.undo = c.do
	return c
}

// withExtra returns a change that adds the column extra.
func withExtra(name, definition string) drillChange {
	return drillChange{name: name, do: "ALTER TABLE $T ADD extra " + definition, undo: "ALTER TABLE $T DROP extra", extra: true}
}

// withOwnKey returns a change that gives partition 1 another primary key than its parent has.
func withOwnKey(name, prepare, key string) drillChange {
	const drop, add = "ALTER TABLE $T DROP CONSTRAINT legs_key; ", "ALTER TABLE $T ADD CONSTRAINT legs_key PRIMARY KEY (a, b)"
	return drillChange{
		name: name, on: "legs",
		do:   prepare + drop + "ALTER TABLE $L ADD CONSTRAINT own_key PRIMARY KEY (" + key + "), ADD UNIQUE (a, b); " + add,
		undo: drop + "ALTER TABLE $L DROP CONSTRAINT own_key; " + add,
	}
}

const (
	unpartitioned = "trips stops fares totals"
	attachOne     = "ALTER TABLE $T ATTACH PARTITION $L FOR VALUES FROM (8) TO (16)"
	loadThree     = `CREATE TABLE app.legs_3 (LIKE $T INCLUDING DEFAULTS);
		INSERT INTO app.legs_3 (a, b, rev) SELECT n % 4, 24 + n / 4, $U FROM generate_series(0, 31, 3) n;
		ALTER TABLE $T ATTACH PARTITION app.legs_3 FOR VALUES FROM (24) TO (32)`
)

var swapKeyColumns = swapped("ALTER TABLE $T RENAME %s TO %s", "a", "b", "spare")

var swapParents = swapped("ALTER TABLE %s RENAME TO %s", "legs", "hops", "spare")

var drillChanges = []drillChange{
	{name: "none", gentle: true},
	{name: "none", gentle: true},
	{name: "none", gentle: true},
	{name: "none", gentle: true},

	// Types
	{name: "label renamed", gentle: true,
		do: "ALTER TYPE state RENAME VALUE 'paid' TO 'settled'", undo: "ALTER TYPE state RENAME VALUE 'settled' TO 'paid'"},
	selfUndoing(drillChange{name: "labels swapped", gentle: true, do: swapped("ALTER TYPE state RENAME VALUE '%s' TO '%s'", "live", "cancelled", "spare")}),
	{name: "label added", gentle: true, do: "ALTER TYPE state ADD VALUE 'v$U'"},
	selfUndoing(drillChange{name: "key's labels swapped", on: "totals", gentle: true, do: swapped("ALTER TYPE kind RENAME VALUE '%s' TO '%s'", "a", "b", "spare")}),
	{name: "key's label renamed", on: "totals", gentle: true, do: "ALTER TYPE kind RENAME VALUE 'c' TO 'e'", undo: "ALTER TYPE kind RENAME VALUE 'e' TO 'c'"},
	{name: "label of a range renamed", on: "totals", gentle: true,
		do: "ALTER TYPE state RENAME VALUE 'cancelled' TO 'void'", undo: "ALTER TYPE state RENAME VALUE 'void' TO 'cancelled'"},
	{name: "type renamed", gentle: true, do: "ALTER TYPE spot RENAME TO place", undo: "ALTER TYPE place RENAME TO spot"},
	selfUndoing(drillChange{name: "fields swapped", on: "stops", gentle: true, do: swapped("ALTER TYPE spot RENAME ATTRIBUTE %s TO %s", "x", "y", "spare")}),
	{name: "field added", on: "stops", gentle: true, do: "ALTER TYPE spot ADD ATTRIBUTE z int", undo: "ALTER TYPE spot DROP ATTRIBUTE z"},
	{name: "field dropped", on: "stops", gentle: true, do: "ALTER TYPE spot DROP ATTRIBUTE y", undo: "ALTER TYPE spot ADD ATTRIBUTE y int"},

	// Columns
	withExtra("column added", "int"),
	withExtra("column added with two defaults", "int DEFAULT $U; ALTER TABLE $T ALTER extra SET DEFAULT 2"),
	withExtra("column added and filled", "int DEFAULT $U; UPDATE $T SET extra = uid WHERE uid % 3 = 0"),
	withExtra("column added twice", "int DEFAULT 1; ALTER TABLE $T DROP extra; ALTER TABLE $T ADD extra int DEFAULT $U"),
	withExtra("column added and retyped", "timestamp DEFAULT '2024-01-01'; ALTER TABLE $T ALTER extra TYPE timestamptz"),
	withExtra("column added with odd text", `text DEFAULT E'"{a,b}" \\ é\n'`),
	withExtra("column added with an array", `text[] DEFAULT '{{"a b",NULL},{"NULL","\""}}'`),
	withExtra("column added with the time", "timestamptz NOT NULL DEFAULT now()"),
	withExtra("column added with money", "money DEFAULT $U"),
	withExtra("column added with a label", "state DEFAULT 'live'"),
	withExtra("column added with its domain's default", "grade"),
	withExtra("column added with a rewrite", "bigint DEFAULT nextval('uids')"),
	withExtra("generated column added", "bigint GENERATED ALWAYS AS (uid * 2) STORED"),
	{name: "column dropped", do: "ALTER TABLE $T DROP at", undo: "ALTER TABLE $T ADD at timestamp DEFAULT '2025-01-01 00:00'"},
	{name: "column renamed", do: "ALTER TABLE $T RENAME at TO since", undo: "ALTER TABLE $T RENAME since TO at"},
	selfUndoing(drillChange{name: "columns swapped", on: "fares", setUp: true, do: swapped("ALTER TABLE $T RENAME %s TO %s", "rev", "private", "spare")}),
	selfUndoing(drillChange{name: "cached columns swapped", on: "trips stops legs", do: swapped("ALTER TABLE $T RENAME %s TO %s", "rev", "private", "spare")}),
	{name: "column rewritten", do: "ALTER TABLE $T ALTER rev TYPE bigint USING -rev"},
	{name: "column retyped in place", do: "ALTER TABLE $T ALTER at TYPE timestamptz", undo: "ALTER TABLE $T ALTER at TYPE timestamp"},
	{name: "column widened", do: "ALTER TABLE $T ALTER code TYPE varchar(20)", undo: "ALTER TABLE $T ALTER code TYPE varchar(8)"},
	{name: "column cut short", do: "ALTER TABLE $T ALTER code TYPE varchar(1)", undo: "ALTER TABLE $T ALTER code TYPE varchar(8)"},
	{name: "column replaced", setUp: true, do: "ALTER TABLE $T DROP rev; ALTER TABLE $T ADD rev bigint DEFAULT $U"},
	{name: "default changed", do: "ALTER TABLE $T ALTER private SET DEFAULT $U"},

	// Keys
	selfUndoing(drillChange{name: "key columns swapped", on: "fares", do: swapKeyColumns}),
	{name: "key columns swapped under identity full", on: "fares",
		do:   "ALTER TABLE $T REPLICA IDENTITY FULL; " + swapKeyColumns,
		undo: swapKeyColumns + "; ALTER TABLE $T REPLICA IDENTITY DEFAULT"},
	{name: "column before the key dropped", on: "fares", do: "ALTER TABLE $T DROP IF EXISTS filler"},
	{name: "key reordered", on: "fares legs",
		do:   "ALTER TABLE $T DROP CONSTRAINT $N_key, ADD CONSTRAINT $N_key PRIMARY KEY (b, a)",
		undo: "ALTER TABLE $T DROP CONSTRAINT $N_key, ADD CONSTRAINT $N_key PRIMARY KEY (a, b)"},
	{name: "key rewritten", on: "trips", do: "ALTER TABLE $T ALTER id TYPE int USING id # 32", undo: "ALTER TABLE $T ALTER id TYPE bigint"},
	{name: "key dropped", on: unpartitioned,
		do:   "ALTER TABLE $T DROP CONSTRAINT $N_key, ADD CONSTRAINT spare_$N UNIQUE ($K), REPLICA IDENTITY FULL",
		undo: "ALTER TABLE $T DROP CONSTRAINT spare_$N, ADD CONSTRAINT $N_key PRIMARY KEY ($K), REPLICA IDENTITY DEFAULT"},
	{name: "identity full", do: "ALTER TABLE $L REPLICA IDENTITY FULL", undo: "ALTER TABLE $L REPLICA IDENTITY DEFAULT"},
	{name: "identity of another index",
		do:   "CREATE UNIQUE INDEX IF NOT EXISTS $N_uid ON $L (uid); ALTER TABLE $L REPLICA IDENTITY USING INDEX $N_uid",
		undo: "ALTER TABLE $L REPLICA IDENTITY DEFAULT"},
	withOwnKey("partition with a narrower key", "DELETE FROM $L x USING $L y WHERE x.b = y.b AND x.a > y.a; ", "b"),
	withOwnKey("partition with a reversed key", "", "b, a"),

	// Tables
	{name: "truncated", do: "TRUNCATE $T"},
	{name: "vacuumed in full", alone: true, do: "VACUUM FULL $L"},
	{name: "vacuumed", alone: true, gentle: true, do: "VACUUM (FREEZE, ANALYZE) $T"},
	{name: "reindexed concurrently", alone: true, do: "REINDEX TABLE CONCURRENTLY $L"},
	{name: "other access method", do: "ALTER TABLE $L SET ACCESS METHOD other_heap", undo: "ALTER TABLE $L SET ACCESS METHOD heap"},
	{name: "reindexed", do: "REINDEX TABLE $L"},
	{name: "right revoked", on: "trips stops legs", gentle: true,
		do: "REVOKE SELECT ON $T FROM freshet", undo: "GRANT SELECT ON $T TO freshet"},
	{name: "row security", do: "ALTER TABLE $T ENABLE ROW LEVEL SECURITY", undo: "ALTER TABLE $T DISABLE ROW LEVEL SECURITY"},
	{name: "child added", on: unpartitioned, gentle: true, undo: "DROP TABLE child",
		do: `CREATE TABLE child () INHERITS ($T); ALTER TABLE child ADD PRIMARY KEY ($K);
			WITH moved AS (DELETE FROM ONLY $T WHERE uid % 8 = 0 RETURNING *) INSERT INTO child TABLE moved`},
	{name: "copy renamed into place", on: "trips stops", setUp: true,
		do: `CREATE TABLE copy (LIKE $T INCLUDING DEFAULTS INCLUDING STORAGE, PRIMARY KEY (id)); INSERT INTO copy TABLE $T; UPDATE copy SET rev = $U;
			ALTER TABLE $T RENAME TO original; ALTER TABLE copy RENAME TO $N`,
		undo: "DROP TABLE $T; ALTER TABLE original RENAME TO $N"},
	selfUndoing(drillChange{name: "partitioned tables swapped", on: "legs hops", setUp: true, do: swapParents}),
	// The trigger publishes them anew, and the server then describes their partitions again.
	selfUndoing(drillChange{name: "partitioned tables swapped with no trigger", on: "legs hops", do: muteTrigger + "; " + swapParents}),
	{name: "schemas swapped", on: "fares", gentle: true, setUp: true,
		do: `CREATE SCHEMA billing_copy; CREATE TABLE billing_copy.fares (LIKE $T INCLUDING DEFAULTS INCLUDING STORAGE, PRIMARY KEY (a, b));
			INSERT INTO billing_copy.fares TABLE $T; UPDATE billing_copy.fares SET rev = $U;
			ALTER SCHEMA billing RENAME TO billing_old; ALTER SCHEMA billing_copy RENAME TO billing`,
		undo: "DROP SCHEMA billing CASCADE; ALTER SCHEMA billing_old RENAME TO billing"},

	// Partitions
	{name: "partition truncated", on: "legs", do: "TRUNCATE $L"},
	{name: "partition unlogged", on: "legs", do: "ALTER TABLE $L SET UNLOGGED", undo: "ALTER TABLE $L SET LOGGED"},
	{name: "partition created", on: "legs", adds: true,
		do: "CREATE TABLE legs_3 PARTITION OF $T FOR VALUES FROM (24) TO (32)", undo: "DROP TABLE legs_3"},
	{name: "loaded partition attached", on: "legs", gentle: true, adds: true,
		do: loadThree, undo: "ALTER TABLE $T DETACH PARTITION legs_3; DROP TABLE legs_3"},
	{name: "rows moved out of a default partition", on: "legs",
		do: `CREATE TABLE legs_2_new (LIKE legs_2_rest INCLUDING DEFAULTS INCLUDING STORAGE);
			WITH moved AS (DELETE FROM legs_2_rest WHERE a < 3 RETURNING *) INSERT INTO legs_2_new TABLE moved;
			ALTER TABLE legs_2 ATTACH PARTITION legs_2_new FOR VALUES IN (0, 1, 2)`,
		undo: `ALTER TABLE legs_2 DETACH PARTITION legs_2_new; INSERT INTO legs_2_rest TABLE legs_2_new; DROP TABLE legs_2_new`},
	{name: "partition detached", on: "legs", detaches: true, do: "ALTER TABLE $T DETACH PARTITION $L", undo: attachOne},
	{name: "partition replaced by a copy", on: "legs", do: `CREATE TABLE copy (LIKE $T INCLUDING DEFAULTS INCLUDING STORAGE);
		INSERT INTO copy SELECT (jsonb_populate_record(NULL::copy, to_jsonb(l) || '{"rev": $U}')).* FROM $L l WHERE a < 3;
		DROP TABLE $L; ALTER TABLE copy RENAME TO legs_1; ` + attachOne},
	{name: "partition of a partition detached", on: "legs", do: "ALTER TABLE legs_0 DETACH PARTITION legs_0_odd; UPDATE legs_0_odd SET rev = $U",
		undo: "ALTER TABLE legs_0 ATTACH PARTITION legs_0_odd FOR VALUES WITH (MODULUS 2, REMAINDER 1)"},
	// Beside an open writer this times out, and leaves the partition half detached.
	{name: "partition detached concurrently", on: "legs", gentle: true, alone: true, detaches: true,
		do: "ALTER TABLE $T DETACH PARTITION $L CONCURRENTLY",
		undo: `DO $$ BEGIN IF EXISTS (SELECT FROM pg_inherits WHERE inhdetachpending) THEN
			ALTER TABLE $T DETACH PARTITION $L FINALIZE; END IF; END $$; ` + attachOne},

	// The publication
	{name: "table unpublished", gentle: true, do: "ALTER PUBLICATION freshet DROP TABLE $T", undo: "ALTER PUBLICATION freshet ADD TABLE $T"},
	{name: "table unpublished until the set-up", gentle: true, setUp: true, do: "ALTER PUBLICATION freshet DROP TABLE $T"},
	{name: "rows filtered", on: unpartitioned, gentle: true,
		do:   "ALTER PUBLICATION freshet DROP TABLE $T; ALTER PUBLICATION freshet ADD TABLE $T WHERE (false)",
		undo: "ALTER PUBLICATION freshet DROP TABLE $T; ALTER PUBLICATION freshet ADD TABLE $T"},
	{name: "a partition's rows filtered", on: "legs", gentle: true, setUp: true, guarded: true,
		do: "ALTER PUBLICATION freshet ADD TABLE $L WHERE (false)"},
	{name: "columns filtered", on: unpartitioned, gentle: true,
		do:   "ALTER PUBLICATION freshet DROP TABLE $T; ALTER PUBLICATION freshet ADD TABLE $T ($K, uid)",
		undo: "ALTER PUBLICATION freshet DROP TABLE $T; ALTER PUBLICATION freshet ADD TABLE $T"},
	{name: "only inserts published", gentle: true,
		do:   "ALTER PUBLICATION freshet SET (publish = 'insert')",
		undo: "ALTER PUBLICATION freshet SET (publish = 'insert, update, delete, truncate')"},
	selfUndoing(drillChange{name: "partitions published the other way", on: "legs", gentle: true,
		do: `DO $$ BEGIN EXECUTE format('ALTER PUBLICATION freshet SET (publish_via_partition_root = %s)',
			(SELECT (NOT pubviaroot)::text FROM pg_publication WHERE pubname = 'freshet')); END $$`}),
	{name: "publication swapped for an empty one", gentle: true,
		do:   "ALTER PUBLICATION freshet RENAME TO original; CREATE PUBLICATION freshet",
		undo: "DROP PUBLICATION freshet; ALTER PUBLICATION original RENAME TO freshet"},
	{name: "publication dropped", gentle: true, setUp: true, do: "DROP PUBLICATION freshet"},
}

func (c drillChange) suits(t drillTable) bool { return c.on == "" || strings.Contains(c.on, t.name) }

func (c drillChange) tables() []drillTable {
	return slices.DeleteFunc(slices.Clone(drillTables), func(t drillTable) bool { return !c.suits(t) })
}

// boundTo fills in the change's SQL.
func (c drillChange) boundTo(t drillTable, unique int) drillChange {
	fill := strings.NewReplacer("$T", t.relation, "$N", t.name, "$L", t.partition(1), "$K", t.keyColumns, "$U", fmt.Sprint(unique))
	c.do, c.undo = fill.Replace(c.do), fill.Replace(c.undo)
	return c
}
