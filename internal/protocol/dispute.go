package protocol

import (
	"maps"
	"slices"
	"strings"

	"github.com/freshet/freshet/internal/model/clock"
)

// Disputed lists, in order, the keys of writes that only a deposed primary has. Proofs say nothing of them. It is immutable.
//
// Any other key has every acknowledged write on the new primary, whichever of the two the operator keeps.
type Disputed []string

// DisputedProblem explains the refusal of such a key.
const DisputedProblem = "a deposed primary still runs as a second primary, with a write to this key that the new one lacks; freshet status names it"

// Has reports whether a key is listed.
func (d Disputed) Has(key string) bool {
	_, found := slices.BinarySearch(d, key)
	return found
}

// Disputes keeps each key until a newer proof has settled it, or none that leaves it out can be in use.
type Disputes struct {
	Keys    Disputed
	notedAt map[string]clock.Instant
}

// Note takes the keys that are disputed now, and an instant since which a proof has covered all others. It reports whether Keys has changed.
func (d *Disputes) Note(now, settled clock.Instant, keys []string) (changed bool) {
	if len(keys)+len(d.Keys) == 0 {
		return false
	} else if d.notedAt == nil {
		d.notedAt = map[string]clock.Instant{}
	}
	for _, key := range keys {
		changed = changed || !d.Keys.Has(key)
		d.notedAt[strings.Clone(key)] = now
	}
	maps.DeleteFunc(d.notedAt, func(_ string, at clock.Instant) bool { return at < settled || now.Sub(at) >= Bound })
	if !changed && len(d.notedAt) == len(d.Keys) {
		return false
	}
	d.Keys = slices.Sorted(maps.Keys(d.notedAt))
	return true
}
