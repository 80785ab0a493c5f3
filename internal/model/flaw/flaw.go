// Package flaw lets a test build switch off one safety rule, to show that the checks notice.
//
// Without the build tag freshet_flaws, On is constantly false and the compiler removes every
// branch that it guards.
package flaw

// Flaw names a rule that can be switched off.
type Flaw string

// The flaws, each named after the rule it removes.
const (
	Fence        Flaw = "fence"        // an outside entry is stored whatever changed meanwhile
	CopyFence    Flaw = "copy-fence"   // another holder's row is taken to be as new as the node's own feed
	CopyProof    Flaw = "copy-proof"   // another holder's row is taken to be fresh when it arrives
	Horizon      Flaw = "horizon"      // entries are served without a proof of freshness
	Token        Flaw = "token"        // a read's token is not checked
	Limit        Flaw = "limit"        // leases are granted without permits
	Handover     Flaw = "handover"     // a new guard spends at once
	Registration Flaw = "registration" // entries outlive a time when their slot was not followed
	UpperBound   Flaw = "upper-bound"  // a session remembers a fill's lower bound
	Fork         Flaw = "fork"         // entries past a fork are kept
	Durability   Flaw = "durability"   // a primary's stream and fills need no replica behind them
	Visibility   Flaw = "visibility"   // a primary is taken to show what it has streamed
	HalfShown    Flaw = "half-shown"   // a primary is taken to show all DDL that it has flushed
	Confirm      Flaw = "confirm"      // a stream confirms all that it has received
	SyncNames    Flaw = "sync-names"   // a declared quorum is believed whatever the settings say
	CatchUp      Flaw = "catch-up"     // a restarted replica counts at once
	Dial         Flaw = "dial"         // a lone member speaks for its address with no new connection
	Zombie       Flaw = "zombie"       // a primary of an older timeline still counts
	Fingerprint  Flaw = "fingerprint"  // a position is checked without a fingerprint taken after it
	Prune        Flaw = "prune"        // a position leaves tokens as soon as it is durable
	Ownership    Flaw = "ownership"    // a shard's changes apply to keys that it does not own
	Epoch        Flaw = "epoch"        // a token's epoch is ignored
	Incarnation  Flaw = "incarnation"  // a token's incarnation is ignored
	Rollback     Flaw = "rollback"     // readers keep a run's name after its machine was rolled back
	Undone       Flaw = "undone"       // under a quorum, a failover is taken to be final
	Excuse       Flaw = "excuse"       // every fork is taken for a failover under a quorum
	Accounts     Flaw = "accounts"     // nodes ignore what etcd has of earlier runs of a primary
	Hearsay      Flaw = "hearsay"      // nodes do not tell each other of earlier runs of a primary
	Replace      Flaw = "replace"      // an answer under a writer's part leaves its token as it was, and so does not renew it
	Continuity   Flaw = "continuity"   // a restarted primary is taken to continue the log with no replica to show it
	MovedLoss    Flaw = "moved-loss"   // a moved key is served with no news of the shard that it left
	TableCutoff  Flaw = "table-cutoff" // a table's entries outlive a change to the whole table
)
