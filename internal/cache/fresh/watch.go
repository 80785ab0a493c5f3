package fresh

import (
	"slices"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/protocol"
)

// While a node is out of touch, a shard can release a bucket and be restored to before that. It then looks as it
// would after a restart, and only the shard that took the bucket can tell. So a run of a shard that the node did
// not follow from the one before is served only once something vouches for it: news from all the other shards,
// another node's record of that run, or the operator's word.

// contact is what the routes take from a shard's view. A change of it makes them anew.
type contact struct {
	// run is zero while it is unknown.
	run origin.Run
	// confirmed is the epoch up to which the shard's claims are confirmed for that run.
	confirmed keyspace.Epoch
	// watched says that the shard cannot have been restored, unseen, to before a move. That is as of the view's NewRunAt.
	watched  bool
	newRunAt clock.Instant
	// silent says that the shard was last heard more than the staleness bound before another.
	silent bool
	// rivalled says that one of its claims is.
	rivalled bool
}

// Withholds reports whether a shard's rows may not be served, since nothing has vouched for its run. Its entries are kept.
func (l *Layout) Withholds(v *View) bool {
	if len(l.Facts) == 1 {
		return false
	}
	return int(v.Shard) >= len(l.contacts) || !l.contacts[v.Shard].watched || l.contacts[v.Shard].newRunAt != v.NewRunAt
}

// Review notices what has been heard of the shards, while any is withheld. It is cheap otherwise.
func (k *Knowledge) Review() {
	l := k.Layout()
	if slices.ContainsFunc(l.Shards, func(s *Shard) bool { return l.Withholds(s.Load()) }) {
		k.Recall(origin.Owners{})
	}
}

// presentContacts goes by the shards' latest views.
func (l *Layout) presentContacts() []contact {
	contacts, heard := make([]contact, len(l.Facts)), make([]clock.Instant, len(l.Facts))
	if len(contacts) == 0 {
		return nil
	}
	for id, s := range l.Shards {
		heard[id] = s.Heard()
	}
	oldest, newest := slices.Min(heard), slices.Max(heard)
	complete := !slices.ContainsFunc(l.Facts, unheard)
	for id, facts := range l.Facts {
		c, v := &contacts[id], l.Shards[id].Load()
		c.newRunAt, c.silent = v.NewRunAt, newest.Sub(heard[id]) > protocol.Bound
		if !unheard(facts) && v.Booted != 0 && v.BootedAt >= v.NewRunAt {
			c.run = origin.Run{Booted: v.Booted, Heritage: facts.Ownership.Heritage, System: v.History.System}
			if v.Booted == facts.Ownership.Confirmed.Booted {
				c.confirmed = facts.Ownership.Confirmed.Epoch
			}
		}
		c.rivalled = facts.Ownership != nil && slices.ContainsFunc(l.Contested, func(bucket keyspace.Bucket) bool {
			claim, _ := facts.Ownership.Claim(bucket)
			return claim.Owned && l.rivalled(keyspace.Shard(id), claim)
		})
		followed := id < len(l.contacts) && l.contacts[id].watched && l.contacts[id].newRunAt == v.NewRunAt
		recorded := id < len(l.Owners.Watches) && c.run != origin.Run{} && c.run == l.Owners.Watches[id].Run
		c.watched = followed || recorded || c.confirmed > 0 || complete && oldest >= v.NewRunAt
	}
	return contacts
}

// watch takes the present contacts, and returns the runs to remember.
func (l *Layout) watch() []origin.Watch {
	contacts := l.presentContacts()
	watches, before := make([]origin.Watch, len(contacts)), make([]contact, len(contacts))
	copy(watches, l.Owners.Watches)
	copy(before, l.contacts)
	for id, c := range contacts {
		// Only a change is recorded, or two nodes that see different runs would take turns for ever.
		if c.watched && c.run != (origin.Run{}) && c.run != watches[id].Run && (!before[id].watched || c.run != before[id].run) {
			watches[id] = origin.Watch{Run: c.run, Number: watches[id].Number + 1}
		}
	}
	l.contacts = contacts
	return watches
}
