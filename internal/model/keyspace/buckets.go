package keyspace

import (
	"fmt"
	"strings"
)

// Buckets is a list of buckets in ascending order.
type Buckets []Bucket

// String is short enough for a line of a table or a log. "0-12/4" stands for 0, 4, 8 and 12.
func (b Buckets) String() string {
	const mostRuns = 6
	if len(b) == 0 {
		return "none"
	}
	var runs []string
	for rest := b; len(rest) > 0; {
		if len(runs) == mostRuns {
			return fmt.Sprintf("%s and %d more", strings.Join(runs, ","), len(rest))
		}
		n := min(2, len(rest))
		for n < len(rest) && rest[n]-rest[n-1] == rest[1]-rest[0] {
			n++
		}
		switch {
		case n < 3:
			n, runs = 1, append(runs, fmt.Sprint(rest[0]))
		case rest[1]-rest[0] == 1:
			runs = append(runs, fmt.Sprintf("%d-%d", rest[0], rest[n-1]))
		default:
			runs = append(runs, fmt.Sprintf("%d-%d/%d", rest[0], rest[n-1], rest[1]-rest[0]))
		}
		rest = rest[n:]
	}
	return strings.Join(runs, ",")
}

// SQL lists the buckets as an array.
func (b Buckets) SQL() string {
	return "ARRAY" + strings.ReplaceAll(fmt.Sprint([]Bucket(b)), " ", ",")
}
