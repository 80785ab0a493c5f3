package keyspace

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"
)

// MaxBuckets is the limit on Routing.Buckets.
const MaxBuckets = math.MaxUint16 + 1

// absolute is the Function for stores that shard by abs(id % n). Without it the remainder of a
// negative value counts up from zero, so that -1 is in the last bucket.
const absolute = "abs"

// Check reports what is wrong with the routing, whatever the tables are.
func (r Routing) Check() error {
	if r.Buckets < 1 || r.Buckets > MaxBuckets {
		return fmt.Errorf("buckets is %d; it must be from 1 to %d", r.Buckets, MaxBuckets)
	}
	if r.InitialShards < 0 {
		return errors.New("initial_shards must not be negative")
	}
	if r.By != Range && len(r.Bounds) > 0 {
		return errors.New("bounds are only for routing by range")
	}
	switch r.By {
	case Modulo:
		if r.Function != "" && r.Function != absolute {
			return fmt.Errorf("routing by modulo has no function %q; leave it out, or route by hash", r.Function)
		}
	case Hash:
		if hashes[r.Function] == nil {
			return fmt.Errorf("routing by hash needs a function, one of %s; got %q",
				strings.Join(slices.Sorted(maps.Keys(hashes)), ", "), r.Function)
		}
	case Range:
		if r.Function != "" {
			return errors.New("routing by range takes no function")
		}
		if len(r.Bounds) != r.Buckets-1 {
			return fmt.Errorf("%d bounds make %d buckets, but buckets is %d", len(r.Bounds), len(r.Bounds)+1, r.Buckets)
		}
		// Fits checks the bounds against each table's type.
		if !slices.ContainsFunc([]KeyType{Int64, Date, Timestamp, TimestampTZ}, func(k KeyType) bool { return r.checkBounds(k) == nil }) {
			return r.checkBounds(Text)
		}
	default:
		return fmt.Errorf("unknown routing %q; use modulo, range or hash", r.By)
	}
	return nil
}

// Fits reports why the routing cannot apply to a column of the given type.
func (r Routing) Fits(kind KeyType) error {
	if r.By == Whole {
		return nil
	}
	if err := r.Check(); err != nil {
		return err
	}
	if r.By == Modulo && kind.bits() == 0 {
		return fmt.Errorf("routing by modulo needs an integer, not %s", kind)
	}
	switch {
	case kind == Enum && (r.By == Range || r.Function == partitionFunction):
		return errors.New("an enum's order and number differ from shard to shard, so it can be routed only by a hash of its label")
	case kind.isTime() && r.By == Hash && r.Function != partitionFunction:
		return fmt.Errorf("a %s can be routed by range, or by the hash function %s", kind, partitionFunction)
	case kind.bits() != 0:
		kind = Int64 // Tables of every width share the bounds.
	}
	return r.checkBounds(kind)
}

func (r Routing) checkBounds(kind KeyType) error {
	for i, bound := range r.Bounds {
		spelled, err := kind.Spell(bound)
		switch {
		case err != nil:
			return fmt.Errorf("bounds: %w", err)
		case spelled != bound:
			return fmt.Errorf("bound %q must be spelled %q", bound, spelled)
		case i > 0 && kind.compare(r.Bounds[i-1], bound) >= 0:
			return fmt.Errorf("bounds must ascend, but %q follows %q", bound, r.Bounds[i-1])
		}
	}
	return nil
}

// route selects the bucket of a row whose key columns have been checked.
func (t Table) route(columns []string) (Bucket, error) {
	r := t.Routing
	if r.Buckets < 1 || t.RouteColumn >= len(columns) {
		return 0, fmt.Errorf("table %s has no routing", t.Name)
	}
	kind, value := t.Key[t.RouteColumn], columns[t.RouteColumn]
	switch r.By {
	case Whole:
		return ReferenceBucket(r.From), nil
	case Modulo:
		remainder := integer(value) % int64(r.Buckets)
		if remainder < 0 && r.Function == absolute {
			remainder = -remainder
		} else if remainder < 0 {
			remainder += int64(r.Buckets)
		}
		return Bucket(remainder), nil
	case Range:
		return Bucket(sort.Search(len(r.Bounds), func(i int) bool { return kind.compare(value, r.Bounds[i]) < 0 })), nil
	case Hash:
		if hash := hashes[r.Function]; hash != nil {
			if kind == Bytes {
				raw, _ := hex.DecodeString(value)
				value = string(raw)
			}
			return Bucket(hash(kind, value) % uint64(r.Buckets)), nil
		}
	}
	return 0, fmt.Errorf("table %s: %w", t.Name, r.Check())
}

// compare orders two checked values: integers and times as numbers, and the rest by their bytes.
func (k KeyType) compare(a, b string) int {
	if k.bits() == 0 && !k.isTime() {
		return strings.Compare(a, b)
	}
	return cmp.Compare(k.number(a), k.number(b))
}

// number is what PostgreSQL stores for a checked integer or time.
func (k KeyType) number(value string) int64 {
	if k.isTime() {
		stored, _ := k.parseTime(value)
		return stored
	}
	return integer(value)
}

// integer parses a value that canonical has accepted.
func integer(value string) int64 {
	n, _ := strconv.ParseInt(value, 10, 64)
	return n
}
