package flaw

// The flaws of the rules by which a keeper believes a member.
const (
	Secure   Flaw = "secure"    // a commit on any one replica is taken to outlive a failover
	Mark     Flaw = "mark"      // a mark lowers the number of witnesses at once
	Rival    Flaw = "rival"     // a primary of another history is taken to acknowledge nothing
	Verify   Flaw = "verify"    // a replica's log is taken for the primary's unless it is seen to be longer
	TwinsLog Flaw = "twins-log" // a replica past a fork is a witness, whomever it follows
)

// The flaws of the rules by which a quorum's proof does without a member.
const (
	FirstAnswers Flaw = "first-answers" // it does not wait for a member that is within reach
	Blind        Flaw = "blind"         // it does without a primary that the other keeper reaches
)

// The flaws of the rules by which a keeper admits a primary, and lets the record speak for a silent member.
const (
	Unrecorded Flaw = "unrecorded" // a primary is admitted before the record names it
	AnyMember  Flaw = "any-member" // any primary of the record's history is admitted
	Watch      Flaw = "watch"      // the last news of the record stands in for a read
	Lists      Flaw = "lists"      // a member is named before every node lists it
	Record     Flaw = "record"     // the record is ignored while enough members answer
	Doubt      Flaw = "doubt"      // a record that may have been restored is believed
	Seal       Flaw = "seal"       // the record speaks for a member that was never seen with the set-up
	Leaky      Flaw = "leaky"      // prepared transactions are overlooked
	Apart      Flaw = "apart"      // writes on another history are forgotten once their member is silent
	Dismiss    Flaw = "dismiss"    // the last answer of a dead member still has a say
	Acks       Flaw = "acks"       // the primary's lock is enough while another keeper may go by a majority
	NamedLock  Flaw = "named-lock" // the lock of a newly named primary is relied on at once
)

// The flaws of the rules by which shards share a redial. The tests of package probe catch them.
const (
	AnyRoute  Flaw = "any-route"  // a redial speaks for other databases though a pooler may have routed it
	EarlyDial Flaw = "early-dial" // a redial serves those who asked after it had left
)

// The flaws of the rules that spare a read some probes.
const (
	AnyReceiver Flaw = "any-receiver" // a replica's fill is served at once, whichever server it follows
)
