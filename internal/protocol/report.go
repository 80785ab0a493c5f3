package protocol

import (
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// Report is a keeper's state, with the next piece of feed if the node follows it.
type Report struct {
	// Polled is the Sent of the poll that this report answers at once, if there is one.
	Polled clock.Instant
	// Registered says that the keeper knows the registration's slots.
	Registered bool

	Health
	LogIdentity
	ProofState
	FactsState
	FeedState
	GuardState
	TicketState
}

// Health tells a node which of a shard's keepers to follow, and the operator what is wrong.
type Health struct {
	Proofs Proofs
	// ProofAge is the age of the newest proof that the stream has reached.
	ProofAge time.Duration
	// Stalling says that the keeper's process keeps being stopped, so that the other is the better choice.
	Stalling bool
	// Aside says that it leaves the feed and its share of the limit to the other, which is far quicker.
	Aside bool
	// Problem says what stands in the way of proofs or of the stream.
	Problem string
	// TwoPrimaries says that two members in service answer as primaries, whether or not that stops proofs.
	TwoPrimaries bool
}

// LogIdentity says which log a report's positions belong to.
type LogIdentity struct {
	History     wal.History
	Incarnation Incarnation
	// VerifiedRuns has an element for each member. It is attached to the answers to polls.
	VerifiedRuns []VerifiedRun
	// Lineage is attached when a node has asked, or another has brought news.
	Lineage *Lineage
	// Overrun, unless zero, is past a fork of the history, and a quorum of that timeline had it.
	Overrun wal.Position
	// LooksBack says that the keeper answers a Poll's Lookback, so that the answer is worth waiting for.
	LooksBack bool `codec:"ignorable"`
	// LookedBack is attached for as long as the node repeats the question.
	LookedBack *LookedBack `codec:"ignorable"`
}

// VerifiedRun says that one run of a replica has been verified to hold the incarnation's log so far. It is zero for any other member.
type VerifiedRun struct {
	Booted origin.ServerTime
	Held   wal.LSN
}

// ProofState is what probes have shown of the log, whether or not the stream has got that far.
type ProofState struct {
	// Unanimous is an instant since which every member has answered or the record has spoken for it, none with a rival history.
	// A lone member has answered a new connection too.
	Unanimous clock.Instant
	// ByReplicas is the last horizon that may lack the primary's word, or zero.
	ByReplicas clock.Instant `codec:"ignorable"`
	// Durable is a position that every later proof will cover.
	Durable wal.LSN
	// Certain is how far strict reads may see the log under acks: quorum.
	Certain wal.LSN
	// Unshown is the first position of which the primary may not show a commit yet, or that tokens must name for another reason of its keeper's.
	Unshown  wal.LSN
	Disputed Disputed
}

// FactsState is what the keeper knows of the shard's tables and buckets.
type FactsState struct {
	// Version is that of the keeper's facts, which were still true at FactsThrough. Facts is
	// attached when the node has another version.
	Version      FactsVersion
	FactsThrough wal.LSN
	Facts        *Facts
	Drops        Drops
	// Doubts are in every report, since they change under one version.
	Doubts []origin.Doubt
	// WritersEnded, unless zero, is past the commits of all who wrote to a table before it was published as it is in Version.
	WritersEnded wal.LSN
	// NamedFrom, unless zero, is past every change to a cached row, such as DDL, that may be no commit of the keeper's log.
	NamedFrom wal.LSN `codec:"ignorable"`
}

// FeedState is what the keeper can feed, and the next piece of it.
type FeedState struct {
	// Source is set while the keeper has a stream, and can feed from any position in Base to Head.
	Source     *Source
	Base, Head wal.LSN
	// Began tells that stream from the keeper's others. It is by the keeper's clock.
	Began clock.Instant
	// Landmark is as in a Feed to Head, for a node that starts there.
	Landmark origin.Landmark
	// Surveying says that the stream has no landmark yet, and its first survey has not ended.
	Surveying bool
	// Restart is for the node to remember, once it has a landmark that far.
	Restart origin.Restart
	// CannotBridge says that the keeper has failed to reach back as a Gap asked.
	CannotBridge bool
	Verdict      *Verdict

	Feed    *Feed `codec:"borrowed"`
	Scouted *Scouted
	Changed *Changed `codec:"ignorable"`
}

// GuardState says whether the keeper grants fills, and how many.
type GuardState struct {
	// Guard says that the keeper holds a share of the shard's budget.
	Guard  bool
	Budget Budget
}

// Proofs is how recent a keeper's newest proof is, whether or not its stream has reached it.
type Proofs uint8

const (
	// Flowing proofs come with every round of probes.
	Flowing Proofs = iota
	// Stalled ones have not for half a second.
	Stalled
	// Expired ones are too old even for a fill, since no member is known to be current.
	Expired
)
