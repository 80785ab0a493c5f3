package flaw

// The flaws of the rules for tickets.
const (
	StatusAlone     Flaw = "status-alone"      // a ticket is kept if its id has committed, though the id may be another transaction's
	ReachAlone      Flaw = "reach-alone"       // a ticket is kept if the log has its mark
	NoDone          Flaw = "no-done"           // a verdict needs a status, however old the transaction
	UnfinishedKept  Flaw = "unfinished-kept"   // a transaction that is still prepared counts as kept
	FinalPage       Flaw = "final-page"        // a page is believed of transactions that had not ended
	ReplicaSnapshot Flaw = "replica-snapshot"  // a snapshot lists no running ids, as a replica's does not
	ProofResolves   Flaw = "proof-resolves"    // any answer turns a pending part into the position of that answer
	ProofBeforePage Flaw = "proof-before-page" // a proof answers a part that only a later page has shown to be kept
	PlainPosition   Flaw = "plain-position"    // a part forgets its mark once its commit's end is known
	OldEnd          Flaw = "old-end"           // a commit's end is believed after its run
	PendingEpoch    Flaw = "pending-epoch"     // a ticket's epoch is taken for that of its commit
	NoRemainder     Flaw = "no-remainder"      // a lost part leaves nothing in the token
	ListedDDL       Flaw = "listed-ddl"        // the end of a commit that ran DDL meets its ticket
	ReplicasProof   Flaw = "replicas-proof"    // a proof that lacks the primary's word answers a ticket whose commit the node has not seen
	MergeByID       Flaw = "merge-by-id"       // a part covers those with lower ids
	MergeByEnd      Flaw = "merge-by-end"      // a part covers those whose commits end earlier
)

// The flaws of what the simulator stands in for: the SQL of tickets, and of probes.
const (
	StoreOnce  Flaw = "store-once"  // a ticket stores its mark in one sequence, once
	NoMessage  Flaw = "no-message"  // a ticket logs no record that bears its id
	ReachAhead Flaw = "reach-ahead" // the reach is logged ahead of itself, as by nextval
	EarlyFlush Flaw = "early-flush" // a snapshot's position is read before the snapshot
)
