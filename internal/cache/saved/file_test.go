package saved

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache/follow"
	"github.com/freshet/freshet/internal/cluster/codec"
	"github.com/freshet/freshet/internal/model/keyspace"
)

var (
	noon  = time.Date(2030, 1, 2, 12, 0, 0, 0, time.UTC)
	owner = Owner{Cluster: 7, Release: "0.6", Secrets: []string{"new", "old"}}
)

func headerBlock(change func(*header)) []byte {
	h := header{Cluster: owner.Cluster, Release: owner.Release, Rows: string(rowCodec.Schema), Written: noon, Expires: noon.Add(time.Minute)}
	change(&h)
	block, _ := json.Marshal(h)
	return block
}

func rowBlock(id int) []byte {
	var e codec.Encoder
	rowCodec.Encode(&e, &follow.SavedRow{Key: fmt.Sprint("trips:", id), Row: []byte(`{"rider":"confidential"}`)})
	return e.Buf
}

// seal returns a file, and where each of its blocks begins.
func seal(t testing.TB, secret string, blocks ...[]byte) (file []byte, starts []int) {
	var out bytes.Buffer
	w, err := newBlockWriter(&out, secret)
	for _, block := range blocks {
		starts = append(starts, out.Len())
		err = errors.Join(err, w.write(block, new([]byte)))
	}
	if err != nil {
		t.Fatal(err)
	}
	return out.Bytes(), starts
}

func wholeFile(t testing.TB) (file []byte, starts []int) {
	return seal(t, "new", headerBlock(func(*header) {}), rowBlock(0), rowBlock(1), rowBlock(2), nil)
}

// keysOf returns what a node would be offered.
func keysOf(file []byte) (keys []string, err error) {
	load, err := Open(bytes.NewReader(file), owner, 0, noon)
	if err != nil {
		return nil, err
	}
	for load.Read(); len(load.waiting) > 0; load.Read() {
		for _, row := range load.waiting {
			keys = append(keys, strings.Clone(row.Key))
		}
		load.waiting = nil
	}
	return keys, load.Err
}

var allKeys = []string{"trips:0", "trips:1", "trips:2"}

func TestAFileShowsNoKeyOrRow(t *testing.T) {
	file, _ := wholeFile(t)
	if keys, err := keysOf(file); err != nil || !slices.Equal(keys, allKeys) {
		t.Errorf("got %q, %v", keys, err)
	}
	if bytes.Contains(file, []byte("trips")) || bytes.Contains(file, []byte("confidential")) {
		t.Error("the file is in the clear")
	}
}

func TestAFileThatIsNotTheNodesOwnIsRefusedWithTheReason(t *testing.T) {
	for reason, c := range map[string]struct {
		secret string
		change func(*header)
	}{
		"":                     {"old", func(*header) {}},
		"under another secret": {"", func(*header) {}},
		"another cluster's":    {"new", func(h *header) { h.Cluster++ }},
		"release 0.7 saved it": {"new", func(h *header) { h.Release = "0.7" }},
		"another release":      {"new", func(h *header) { h.Rows = "[]" }},
		"shard 3's":            {"new", func(h *header) { h.Shard = 3 }},
		"expired":              {"new", func(h *header) { h.Expires = noon.Add(-time.Second) }},
	} {
		file, _ := seal(t, c.secret, headerBlock(c.change), nil)
		if _, err := keysOf(file); (err == nil) != (reason == "") || !strings.Contains(fmt.Sprint(err), reason) {
			t.Errorf("got %v, want %q", err, reason)
		}
	}
}

func TestAnyDamageLeavesOnlyTheBlocksBeforeIt(t *testing.T) {
	file, starts := wholeFile(t)
	for at := range file {
		intact, _ := slices.BinarySearch(starts[2:], at+1)
		flipped := slices.Clone(file)
		flipped[at] ^= 0x10
		for name, damaged := range map[string][]byte{"torn": file[:at], "flipped": flipped} {
			if keys, err := keysOf(damaged); err == nil || !slices.Equal(keys, allKeys[:intact]) {
				t.Fatalf("%s at %d: got %q and %v, want %d keys and an error", name, at, keys, err, intact)
			}
		}
	}
}

// Rows that another save wrote were true at another place.
func TestBlocksCannotBeMovedOrTakenFromAnotherFile(t *testing.T) {
	file, starts := wholeFile(t)
	other, _ := wholeFile(t)
	for name, damaged := range map[string][]byte{
		"left out": slices.Concat(file[:starts[1]], file[starts[2]:]),
		"spliced":  slices.Concat(file[:starts[1]], other[starts[1]:]),
	} {
		if keys, err := keysOf(damaged); !errors.Is(err, errDamaged) || len(keys) > 0 {
			t.Errorf("%s: got %q, %v", name, keys, err)
		}
	}
}

func FuzzFile(f *testing.F) {
	file, _ := wholeFile(f)
	f.Add(file)
	f.Fuzz(func(t *testing.T, file []byte) {
		if keys, _ := keysOf(file); len(keys) > len(allKeys) || !slices.Equal(keys, allKeys[:len(keys)]) {
			t.Errorf("got %q, which nobody saved", keys)
		}
	})
}

// A node that has no secret can be given any contents.
func FuzzContents(f *testing.F) {
	f.Add(headerBlock(func(*header) {}), slices.Concat(rowBlock(0), rowBlock(1)))
	f.Fuzz(func(t *testing.T, header, rows []byte) {
		file, _ := seal(t, "new", header, rows, nil)
		keys, _ := keysOf(file)
		if slices.ContainsFunc(keys, func(key string) bool { return key == "" || len(key) > keyspace.MaxKeyBytes }) {
			t.Errorf("got %q", keys)
		}
	})
}
