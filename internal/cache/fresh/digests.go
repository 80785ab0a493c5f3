package fresh

import (
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
)

// Set-up format 5 keeps no receipts, but only a digest of each bucket's rows at its last release and its last take.
// This file makes do with those. All of it can go with that format.

// belied returns the epoch of a claim's present or last take, if the release that it seems to follow has other rows. Otherwise it returns zero.
func (l *Layout) belied(c origin.Claim, all releasedRows) (take keyspace.Epoch) {
	if all.belie(c) {
		take = c.Epoch
	} else if all.belie(origin.Claim{Bucket: c.Bucket, Epoch: c.LastTaken, Owned: true, Rows: c.LastRows}) {
		take = c.LastTaken
	}
	if take == 0 || l.keepsReceipts(c.Bucket) {
		return 0
	}
	return take
}

// releasedRows has the rows of each release, by the claim that would follow from it. A second release has other rows than were taken.
type releasedRows map[origin.Claim]origin.RowsDigest

func (l *Layout) releasedRows() releasedRows {
	all := releasedRows{}
	for _, facts := range l.Facts {
		if facts.Ownership == nil {
			continue
		}
		for _, c := range facts.Ownership.Claims {
			if !c.Owned {
				all[origin.Claim{Bucket: c.Bucket, Epoch: c.Epoch + 1, Owned: true}] = c.Rows
			}
		}
	}
	return all
}

func (all releasedRows) before(c origin.Claim) (released origin.RowsDigest, found bool) {
	released, found = all[origin.Claim{Bucket: c.Bucket, Epoch: c.Epoch, Owned: c.Owned}]
	return released, found
}

func (all releasedRows) belie(c origin.Claim) bool {
	released, _ := all.before(c)
	return released != 0 && c.Rows != 0 && c.Rows != released
}

// unexplained reports whether a take follows from no release, while another shard shows an earlier one of other rows:
//
//  1. Shard 0 releases a bucket at epoch 3, after another at epoch 2. Shard 1 takes it.
//  2. Shard 0 is restored to before both, takes a write to the bucket, and releases it at epoch 2.
//
// The bucket may instead have gone by way of a shard that has since been removed, but only the memory of that release shows it.
func (l *Layout) unexplained(take origin.Claim, all releasedRows, seen origin.Owner) (found bool) {
	_, follows := all.before(take)
	if follows || take.Epoch == origin.FirstEpoch || seen.Unearned().Epoch >= take.Epoch || l.keepsReceipts(take.Bucket) {
		return false
	}
	for id, facts := range l.Facts {
		c, had := facts.Ownership.Claim(take.Bucket)
		switch {
		case unheard(facts) || l.contacts[id].silent:
			return false
		case !had || c == take:
		case c.Owned || c.Epoch >= take.Epoch:
			return false
		case c.Epoch > origin.FirstEpoch && (c.Rows == 0 || c.Rows != take.Rows):
			found = found || seen.Released.Epoch < take.Epoch-1 || seen.Released == origin.Tenure{Shard: keyspace.Shard(id), Epoch: take.Epoch - 1}
		}
	}
	return found
}
