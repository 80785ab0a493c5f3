package keyspace

import (
	"errors"
	"slices"
	"strings"
	"testing"
)

const someUUID = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"

func tableOf(key ...KeyType) Table {
	return Table{Name: "t", Key: key, Routing: Routing{By: Hash, Function: "crc32", Buckets: 16}}
}

func TestAKeyHasOneSpelling(t *testing.T) {
	for _, c := range []struct {
		table     Table
		key, want string // want is part of the error, or empty for a good key
	}{
		{tableOf(Int64), "t:42", ""},
		{tableOf(Int64), "t:-9223372036854775808", ""},
		{tableOf(Int64), "t:042", `spelled "t:42"`},
		{tableOf(Int64), "t:+42", `spelled "t:42"`},
		{tableOf(Int64), "t:-0", `spelled "t:0"`},
		{tableOf(Int64), "t:4_2", "not a value of type bigint"},
		{tableOf(Int64), "t: 42", "not a value of type bigint"},
		{tableOf(Int64), "t:", "not a value of type bigint"},
		{tableOf(Int64), "u:1", `does not begin with "t:"`},
		{tableOf(Int16), "t:32768", "not a value of type smallint"},
		{tableOf(UUID), "t:" + someUUID, ""},
		{tableOf(UUID), "t:" + strings.ToUpper(someUUID), `spelled "t:` + someUUID},
		{tableOf(UUID), "t:{" + strings.ReplaceAll(someUUID, "-", "") + "}", `spelled "t:` + someUUID},
		{tableOf(UUID), "t:" + someUUID + "0", "not a UUID"},
		{tableOf(Text), "t:", ""},
		{tableOf(Text), "t:a:b%3a", ""},
		{tableOf(Text), "t:\xff", "UTF-8"},
		{tableOf(Text), "t:a\x00", "zero byte"},
		{tableOf(Text, Int32), "t:a%3Ab%25:7", ""},
		{tableOf(Text, Int32), "t:a:b:7", "has 2 columns"},
		{tableOf(Text, Int32), "t:a", "a key of t has 2 columns"},
		{tableOf(Text, Int32), "t:a%3ab:07", `spelled "t:a%3Ab:7"`},
		{tableOf(Text, Int32), "t:5%:7", `spelled "t:5%25:7"`},
		{tableOf(), "t:1", "has 0 columns"},
	} {
		_, err := c.table.Bucket(c.key)
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q: got error %v, want %q", c.key, err, c.want)
		}
	}
}

func TestARowWithALongKeyHasNone(t *testing.T) {
	if _, _, err := tableOf(Text).Format([]string{strings.Repeat("x", MaxKeyBytes-2)}); err != nil {
		t.Errorf("at the limit: %v", err)
	}
	if _, _, err := tableOf(Text).Format([]string{strings.Repeat("x", MaxKeyBytes-1)}); !errors.Is(err, ErrKeyTooLong) {
		t.Errorf("past the limit: %v", err)
	}
}

func TestCheckingAnIntegerKeyDoesNotAllocate(t *testing.T) {
	table := Table{Name: "t", Key: []KeyType{Int64}, Routing: Routing{By: Modulo, Buckets: 400}}
	if n := testing.AllocsPerRun(10, func() { _, _ = table.Bucket("t:123456789") }); n != 0 {
		t.Errorf("%v allocations", n)
	}
}

func FuzzAnAcceptedKeyIsTheOneTheStreamNames(f *testing.F) {
	for _, key := range []string{"t:a%3A:%253A:1:" + someUUID, "t:%:%3a:01:" + someUUID, "t:::0:x"} {
		f.Add(key)
	}
	table := tableOf(Text, Text, Int64, UUID)
	f.Fuzz(func(t *testing.T, key string) {
		columns, err := table.AppendColumns(nil, key)
		if err != nil {
			return
		}
		if again, _, err := table.Format(columns); again != key {
			t.Errorf("%q has columns %q, whose key is %q (%v)", key, columns, again, err)
		}
	})
}

func FuzzDifferentRowsHaveDifferentKeys(f *testing.F) {
	f.Add("a:b", "%3A")
	table := tableOf(Text, Text)
	f.Fuzz(func(t *testing.T, a, b string) {
		key, _, err := table.Format([]string{a, b})
		if err != nil {
			return
		}
		if columns, err := table.AppendColumns(nil, key); !slices.Equal(columns, []string{a, b}) {
			t.Errorf("%q reads back as %q (%v)", key, columns, err)
		}
	})
}
