package trips

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// View is what a read asks of a trip: its row, or one of the look-ups of its stops.
type View uint8

// The views. A trip has two riders, each with a list of open stops.
const (
	TripRow View = iota
	NextStop
	FirstRidersStops
	SecondRidersStops
	LastStops
	Views
)

// Rider returns whose open stops the view lists.
func (v View) Rider() int64 { return int64(v-FirstRidersStops) + 1 }

// tables has each view's name in the cache.
var tables = [Views]string{"trips", "next_stop", "open_stops", "open_stops", "last_stops"}

// Table returns the view's name in the cache.
func (v View) Table() string { return tables[v] }

// OfRider reports whether the view is one rider's.
func (v View) OfRider() bool { return v == FirstRidersStops || v == SecondRidersStops }

// CacheKey returns the key under which a cache holds the view of a trip.
func (v View) CacheKey(id ID) string { return string(v.AppendCacheKey(make([]byte, 0, 32), id)) }

// AppendCacheKey appends the CacheKey.
func (v View) AppendCacheKey(dst []byte, id ID) []byte {
	dst = strconv.AppendInt(append(append(dst, tables[v]...), ':'), int64(id), 10)
	if v.OfRider() {
		dst = strconv.AppendInt(append(dst, ':'), v.Rider(), 10)
	}
	return dst
}

// ParseCacheKey is the inverse of CacheKey.
func ParseCacheKey(key string) (View, ID, error) {
	table, columns, _ := strings.Cut(key, ":")
	trip, rider, _ := strings.Cut(columns, ":")
	view := slices.Index(tables[:], table)
	id, err := strconv.ParseInt(trip, 10, 64)
	if view < 0 || err != nil {
		return 0, 0, fmt.Errorf("%q is no key of the bench", key)
	}
	if rider == "2" {
		return SecondRidersStops, ID(id), nil
	}
	return View(view), ID(id), nil
}

// The Key of a read holds its View in the three bits below foreign.
const (
	viewShift     = 28
	viewBits  Key = 7 << viewShift

	// MostLoaded is how many trips a run may begin with. It leaves a Key room for those that are inserted.
	MostLoaded = 200_000_000
)

// With returns the Key of a view of the same trip.
func (k Key) With(v View) Key { return k.Trip() | Key(v)<<viewShift }

// View returns what the Key asks of its trip.
func (k Key) View() View { return View(k & viewBits >> viewShift) }

// Trip returns the Key of the trip's row.
func (k Key) Trip() Key { return k &^ viewBits }
