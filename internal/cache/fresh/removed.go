package fresh

import (
	"iter"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/cache/lineage"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/trail"
	"github.com/freshet/freshet/internal/protocol"
)

// removal is the last account of a shard, and the log that judges by it.
type removal struct {
	protocol.Remains
	log *lineage.Log
}

func removalOf(r protocol.Remains) removal {
	return removal{r, lineage.LogOf(&r)}
}

// remains returns the node's account of a shard, and false if it does not know what log the shard has.
func (l *Layout) remains(id keyspace.Shard) (protocol.Remains, bool) {
	v, ownership := l.View(id), l.Facts[id].Ownership
	r, known := v.Account()
	r.Shard = id
	if ownership != nil {
		owned := ownership.Owned()
		r.Epoch, r.Emptied = ownership.Epoch, len(owned) == 0 && v.Confirmed(v.FactsAt)
		r.Handed = r.Emptied && !slices.ContainsFunc(ownership.Claims, func(c origin.Claim) bool { return !l.takenFrom(v, c) })
		if len(ownership.Claims) > 0 && !slices.ContainsFunc(ownership.Claims, func(c origin.Claim) bool { return !l.rowsTaken(c) }) {
			r.Emptied, r.Handed = true, true
		}
		// The release of a shard that is not silent may only be on its way.
		if int(id) < len(l.contacts) && l.contacts[id].silent {
			r.Abandoned = owned
		}
		if len(owned) == 0 { // Only then may the shard be removed, and its own records with it.
			r.Handovers = trail.Handovers(ownership)
		}
		for _, table := range l.Tables {
			r.Buckets = max(r.Buckets, table.Routing.Buckets)
		}
	}
	return r, known
}

// takenFrom reports whether a shard's release has been taken up, and the shard has answered since.
func (l *Layout) takenFrom(v *View, release origin.Claim) bool {
	r := l.Route(release.Bucket)
	return r != nil && r.Epoch > release.Epoch && v.Confirmed(l.View(r.Shard).FactsAt)
}

// rowsTaken reports whether the very rows of a release have been taken. That needs no further answer from its shard.
func (l *Layout) rowsTaken(release origin.Claim) bool {
	r := l.Route(release.Bucket)
	if r == nil || release.Owned || release.Rows == 0 {
		return false
	}
	take, _ := l.Facts[r.Shard].Ownership.Claim(release.Bucket)
	return take.Epoch == release.Epoch+1 && take.Rows == release.Rows
}

// Present returns the account of a shard that is in the store, and whether it is fit to replace etcd's.
func (l *Layout) Present(id keyspace.Shard) (account protocol.Remains, sure bool) {
	v := l.View(id)
	if v == nil || unheard(l.Facts[id]) || v.Lineage.Recalling() {
		return protocol.Remains{}, false
	}
	account, sure = l.remains(id)
	account.Abandoned = nil // A silent shard may yet answer.
	return account, sure && (account.Handed || v.Confirmed(v.FactsAt))
}

// Removed returns the accounts of the shards that the node saw leave, and that cannot have come back.
func (l *Layout) Removed() (all []protocol.Remains) {
	for _, r := range l.removed {
		if v := l.View(r.Shard); v == nil || v.Badge != 0 && v.Badge != r.Badge {
			all = append(all, r.Remains)
		}
	}
	return all
}

// noteRemoved keeps the accounts of the shards past those that stay.
func (l *Layout) noteRemoved(stay int) {
	for id := stay; id < len(l.Shards); id++ {
		if last, known := l.remains(keyspace.Shard(id)); known {
			last.Removed = true
			l.keep(last)
		}
	}
	l.dropOutdated()
}

// KeepIfHanded keeps the account of a listed shard that has handed over all its rows, before the node takes up another log or
// set-up there. Its server may have been rebuilt, and there may be no etcd to remember the hand-over.
func (k *Knowledge) KeepIfHanded(id keyspace.Shard) {
	last, sure := k.Layout().Present(id)
	earlier := func(r removal) bool { return !r.Removed && r.Name() == last.Name() }
	if sure && last.Handed {
		k.Change(func(l *Layout) { l.keep(last) })
	} else if sure && slices.ContainsFunc(k.Layout().removed, earlier) { // It has had rows since.
		k.Change(func(l *Layout) { l.removed = slices.DeleteFunc(slices.Clone(l.removed), earlier) })
	}
}

func (l *Layout) keep(last protocol.Remains) {
	l.removed = slices.DeleteFunc(slices.Clone(l.removed), func(r removal) bool { return r.Name() == last.Name() })
	l.removed = slices.Insert(l.removed, 0, removalOf(last))
}

// dropOutdated forgets the node's own account of a shard if others saw more.
func (l *Layout) dropOutdated() {
	l.removed = slices.DeleteFunc(slices.Clone(l.removed), func(own removal) bool {
		return slices.ContainsFunc(l.recorded, func(r removal) bool { return r.Name() == own.Name() && r.Outdates(&own.Remains) })
	})
}

// RecallRemains takes the accounts that the cluster has on record.
func (k *Knowledge) RecallRemains(all []protocol.Remains) {
	same := func(had removal, r protocol.Remains) bool { return reflect.DeepEqual(had.Remains, r) }
	if slices.EqualFunc(k.Layout().recorded, all, same) || flaw.On(flaw.Accounts) {
		return
	}
	k.Change(func(l *Layout) {
		l.recorded, l.RecordedSince = nil, l.Generation
		for _, r := range all {
			l.recorded = append(l.recorded, removalOf(r))
		}
		l.dropOutdated()
		l.traceReceipts()
	})
}

// names reports whether a part names the shard by its badge, or failing that by its database.
func (r *removal) names(part *token.Part) bool {
	return part.Badge != 0 && part.Badge == r.Badge || part.Badge == 0 && r.log.Lineage.MadeIn(r.History.System, part)
}

// postdates reports whether the account is known to be of a part's shard, and later than the part. Only then
// can it judge a part of a run that it does not know, since that could otherwise be a later run.
//
// A log that was lost may have had moves, and so any epoch. But a run that continues the last one writes
// past its end, and with no bucket gives no token for a key.
func (r *removal) postdates(part *token.Part) bool {
	at, timeline := part.Position, r.History.Timeline
	behind := at.Timeline < timeline || at.LSN < r.log.Lineage.Progress().Held
	hadBuckets := at.Timeline > timeline && (len(part.Key) > 0 || part.Epoch > r.Epoch)
	ofAnotherLog := r.log.Lineage.MadeIn(r.History.System, part) && (behind || hadBuckets)
	return r.Emptied && r.names(part) && (part.Epoch < r.Epoch || ofAnotherLog)
}

// abandoned reports whether a part's key, or failing that the given one, is of a bucket that the shard was not seen to release.
// With neither, any bucket will do.
func (r *removal) abandoned(l *Layout, part *token.Part, key []byte) bool {
	if len(r.Abandoned) == 0 {
		return false
	}
	bucket, known := l.bucketFor(part, key)
	if !known {
		return true
	} else if l.referenceRoute(bucket) != nil {
		return false
	} else if r.Buckets > 0 {
		bucket = keyspace.Bucket(int(bucket) % r.Buckets)
	}
	_, found := slices.BinarySearch(r.Abandoned, bucket)
	return found
}

// accounts yields those of the shards that have had a number, the node's own first.
func (l *Layout) accounts(id keyspace.Shard) iter.Seq[*removal] {
	return func(yield func(*removal) bool) {
		for _, accounts := range [...][]removal{l.removed, l.recorded} {
			for i := range accounts {
				if accounts[i].Shard == id && !yield(&accounts[i]) {
					return
				}
			}
		}
	}
}

// Accounts returns those of the shards that have had a number, the node's own first.
func (l *Layout) Accounts(id keyspace.Shard) (all []protocol.Remains) {
	for r := range l.accounts(id) {
		all = append(all, r.Remains)
	}
	return all
}

// accountOf returns the account of the shard that a part names, or nil.
func (l *Layout) accountOf(part *token.Part) *removal {
	for r := range l.accounts(part.Shard) {
		if r.names(part) {
			return r
		}
	}
	return nil
}

// recordsRemoval reports whether etcd has a part's shard as removed, or any account has it as having handed over all its rows. Only its account can then judge the part.
// A node that was away until the next shard had its number takes that for a restore, and tells the others so.
func (l *Layout) recordsRemoval(part *token.Part) bool {
	removed := func(r removal) bool { return r.Removed && r.Shard == part.Shard && r.names(part) }
	handed := func(r removal) bool {
		return r.Handed && part.Epoch < r.Epoch && r.Shard == part.Shard && r.names(part)
	}
	return slices.ContainsFunc(l.recorded, removed) || slices.ContainsFunc(l.recorded, handed) || slices.ContainsFunc(l.removed, handed)
}

// lostWithShard reports whether the last account of a shard that has left calls a part lost, for a read of a key or of any.
// No more news will come, so a doubt counts as a loss.
//
// Shards that had one number in turn may know the same runs, so the accounts that name the part are asked first.
func (l *Layout) lostWithShard(part *token.Part, key []byte) bool {
	v := l.View(part.Shard)
	if part.Open() || v != nil && !v.Disowns(part) {
		return false // It is there, and can speak for itself.
	}
	mayYetSpeak := v != nil && v.Badge == 0
	for _, named := range [...]bool{true, false} {
		for last := range l.accounts(part.Shard) {
			if last.names(part) != named || mayYetSpeak && !last.Emptied {
				continue
			}
			if gone, sure := last.judge(l, part, key); sure {
				return gone || !last.Handed && l.lostInRebuilding(part, last)
			}
		}
	}
	return false
}

// lostInRebuilding reports whether another set-up, which has since left too, took a shard's place without a part's log:
//
//  1. A shard takes a write, and releases its buckets. Its account says that it was emptied and lost nothing.
//  2. Its server is rebuilt without the write. It releases the buckets again, and that release is the one that is taken.
func (l *Layout) lostInRebuilding(part *token.Part, of *removal) bool {
	v := l.View(part.Shard)
	for later := range l.accounts(part.Shard) {
		if later.Name() == of.Name() || v != nil && v.Badge == later.Badge || !later.Emptied || !later.log.Lineage.HasRunOf(part) {
			continue
		} else if f, _ := later.log.Judge(part, clock.Never); f >= lineage.Doubtful {
			return true
		}
	}
	return false
}

// judge is lostWithShard for one account, which may have nothing to say.
func (r *removal) judge(l *Layout, part *token.Part, key []byte) (gone, sure bool) {
	knows := r.log.Lineage.HasRunOf(part) || r.postdates(part)
	if !knows && !r.names(part) {
		return false, false
	}
	f, _ := r.log.Judge(part, clock.Never)
	gone = knows && f >= lineage.Doubtful || r.abandoned(l, part, key)
	return gone, gone || knows
}

// accountWait is ample time for one node's account of a removed shard to reach the others through etcd.
// It has to end, since no node may have one.
const accountWait = 5 * time.Second

// AwaitAccounts notes which of the shards past those that stay the node has not heard lately. It must come before Resize.
func (l *Layout) AwaitAccounts(now clock.Instant, stay int) {
	awaited := map[keyspace.Shard]clock.Instant{}
	maps.Copy(awaited, l.awaited)
	for id := stay; id < len(l.Facts); id++ {
		if unheard(l.Facts[id]) || id < len(l.contacts) && l.contacts[id].silent {
			awaited[keyspace.Shard(id)] = now.Add(accountWait)
		}
	}
	l.awaited = awaited
}

// awaitsAccount reports whether another node's word that a part's removed shard was emptied may be on its way.
func (l *Layout) awaitsAccount(part *token.Part, arrived clock.Instant) bool {
	until, awaited := l.awaited[part.Shard]
	if !awaited || arrived >= until {
		return false
	}
	for r := range l.accounts(part.Shard) {
		if r.Emptied && (r.names(part) || part.Badge == 0 && r.log.Lineage.HasRunOf(part)) {
			return false
		}
	}
	return true
}
