package keyspace

import (
	"fmt"
	"slices"
	"strings"
)

// ErrKeyTooLong marks a key over MaxKeyBytes. Its row cannot be read through the cache, so the
// stream may ignore changes to it.
var ErrKeyTooLong = fmt.Errorf("key is longer than %d bytes", MaxKeyBytes)

const separator = ":"

// Text is escaped only in a composite key. A key of one column needs no separator, so
// everything after the table's name is the value.
var (
	escaper   = strings.NewReplacer("%", "%25", separator, "%3A")
	unescaper = strings.NewReplacer("%25", "%", "%3A", separator, "%3a", separator)
)

// TableName returns the part of a key before the first colon.
func TableName(key string) (string, bool) {
	name, _, ok := strings.Cut(key, separator)
	return name, ok && name != ""
}

// Bucket checks a key's spelling and returns the bucket that it belongs to.
func (t Table) Bucket(key string) (Bucket, error) {
	var room [4]string
	columns, err := t.AppendColumns(room[:0], key)
	if err != nil {
		return 0, err
	}
	return t.route(columns)
}

// Format spells the key of a row, given PostgreSQL's text output for its key columns.
func (t Table) Format(columns []string) (string, Bucket, error) {
	if len(columns) != len(t.Key) {
		return "", 0, t.columnCountError()
	}
	spelled := make([]string, 0, 4)
	for i, kind := range t.Key {
		value, err := kind.Spell(columns[i])
		if err != nil {
			return "", 0, err
		}
		spelled = append(spelled, value)
	}
	key := Join(t.Name, spelled)
	bucket, err := t.Bucket(key)
	if err != nil {
		return "", 0, err
	}
	return key, bucket, nil
}

// AppendColumns checks a key's spelling and appends its columns, unescaped.
func (t Table) AppendColumns(dst []string, key string) ([]string, error) {
	if len(key) > MaxKeyBytes {
		return nil, ErrKeyTooLong
	}
	name, rest, ok := strings.Cut(key, separator)
	if !ok || name != t.Name {
		return nil, fmt.Errorf("key %q does not begin with %q", key, t.Name+separator)
	}
	composite, surplus := len(t.Key) > 1, 0
	if composite {
		surplus = strings.Count(rest, separator) - (len(t.Key) - 1)
	}
	if len(t.Key) == 0 || surplus < 0 || surplus > 0 && !slices.ContainsFunc(t.Key, KeyType.hasClock) {
		return nil, fmt.Errorf("key %q: %w", key, t.columnCountError())
	}
	start, misspelled := len(dst), false
	for _, kind := range t.Key {
		value := rest
		if composite {
			var part string
			part, rest, _ = strings.Cut(rest, separator)
			// A time whose colons were not escaped is read all the same, so that the error can spell it.
			for ; surplus > 0 && kind.hasClock(); surplus-- {
				var more string
				more, rest, _ = strings.Cut(rest, separator)
				part, misspelled = part+separator+more, true
			}
			value = part
			if strings.Contains(part, "%") {
				value = unescaper.Replace(part)
				misspelled = misspelled || escaper.Replace(value) != part
			}
		}
		spelled, err := kind.Spell(value)
		if err != nil {
			return nil, fmt.Errorf("key %q: %w", key, err)
		}
		misspelled = misspelled || spelled != value
		dst = append(dst, spelled)
	}
	if misspelled {
		return nil, fmt.Errorf("key %q must be spelled %q", key, Join(t.Name, dst[start:]))
	}
	return dst, nil
}

// Join makes a key of a table's name and its key columns, each in its one spelling.
func Join(table string, columns []string) string {
	if len(columns) == 1 {
		return table + separator + columns[0]
	}
	var key strings.Builder
	key.WriteString(table)
	for _, value := range columns {
		key.WriteString(separator)
		key.WriteString(escaper.Replace(value))
	}
	return key.String()
}

func (t Table) columnCountError() error {
	return fmt.Errorf("a key of %s has %d columns; join them with colons, and write a colon inside text as %%3A", t.Name, len(t.Key))
}
