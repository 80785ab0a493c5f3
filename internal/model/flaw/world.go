package flaw

// The flaws of what the simulator stands in for: the store's triggers, and the nodes' use of etcd.
const (
	Hold        Flaw = "hold"         // a held write goes on once it has waited long enough
	Triggers    Flaw = "triggers"     // the triggers are checked only at the set-up
	Prepared    Flaw = "prepared"     // a probe overlooks prepared transactions
	Presumed    Flaw = "presumed"     // a probe overlooks an admitted timeline that is yet to come
	Confine     Flaw = "confine"      // a shard takes writes to a bucket that it has released
	Drain       Flaw = "drain"        // a bucket is released while its writers are open
	LateRead    Flaw = "late-read"    // a node's watch stands in for a linearizable read of the record
	FormerLists Flaw = "former-lists" // keepers are not told of the lists that other nodes still use
	WriteBack   Flaw = "write-back"   // a running node believes a record that etcd has gone back to
	Tripwire    Flaw = "tripwire"     // so does a node that starts
)
