package origin

import "slices"

// Dispute has the keys of the writes that a deposed primary was found with, under one catalog.
type Dispute struct {
	Fingerprint Fingerprint
	Keys        []string
}

// mostDisputed is small, since every report repeats the keys.
const mostDisputed = 256

// Add takes a commit's keys, and reports whether it has them all.
func (d *Dispute) Add(c Commit) bool {
	for _, change := range c.Changes {
		if slices.Contains(d.Keys, change.Key) {
			continue
		} else if len(d.Keys) == mostDisputed {
			return false
		}
		d.Keys = append(d.Keys, change.Key)
	}
	return len(c.Tables) == 0 && c.Filter == nil
}
