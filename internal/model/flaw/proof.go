package flaw

// The flaws of the rules by which a keeper believes a member.
const (
	Secure   Flaw = "secure"   // a commit on any one replica is taken to outlive a failover
	Mark     Flaw = "mark"     // a mark lowers the number of witnesses at once
	Rival    Flaw = "rival"    // a primary of another history is taken to acknowledge nothing
	Verify   Flaw = "verify"   // a replica's log is taken for the primary's unless it is seen to be longer
	Unlisted Flaw = "unlisted" // a standby that is no member may leave unnoticed
)
