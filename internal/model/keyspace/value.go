package keyspace

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"
)

// String returns the type's name in SQL.
func (k KeyType) String() string { return cmp.Or(typeNames[k], "unknown") }

var typeNames = map[KeyType]string{
	Int16: "smallint", Int32: "integer", Int64: "bigint", Text: "text", UUID: "uuid",
	Date: "date", Timestamp: "timestamp", TimestampTZ: "timestamptz", Bytes: "bytea", Enum: "enum",
}

// Kind is like String, but the same for integers of every width, which are routed alike.
func (k KeyType) Kind() string {
	if k.bits() != 0 {
		return Int32.String()
	}
	return k.String()
}

// bits is the width of an integer type, and zero for the others.
func (k KeyType) bits() int {
	switch k {
	case Int16:
		return 16
	case Int32:
		return 32
	case Int64:
		return 64
	default:
		return 0
	}
}

// Spell returns a value as a key spells it, given that or PostgreSQL's output. Integers, text
// and UUIDs allocate only if the two differ.
func (k KeyType) Spell(value string) (string, error) {
	switch k {
	case Int16, Int32, Int64:
		n, err := strconv.ParseInt(value, 10, k.bits())
		if err != nil {
			return "", fmt.Errorf("%q is not a value of type %s", value, k)
		}
		var room [20]byte
		if digits := strconv.AppendInt(room[:0], n, 10); string(digits) != value {
			return string(digits), nil
		}
		return value, nil
	case UUID:
		return canonicalUUID(value)
	case Date, Timestamp, TimestampTZ:
		stored, err := k.parseTime(value)
		return k.SpellTime(stored), err
	case Bytes:
		digits := strings.ToLower(strings.TrimPrefix(value, `\x`))
		if len(digits)%2 != 0 || strings.Trim(digits, "0123456789abcdef") != "" {
			return "", fmt.Errorf("%q is not bytes in hexadecimal", value)
		}
		return digits, nil
	case Text, Enum:
		if !utf8.ValidString(value) || strings.IndexByte(value, 0) >= 0 {
			return "", errors.New("text must be UTF-8 without a zero byte")
		}
		return value, nil
	}
	return "", fmt.Errorf("unknown key type %d", k)
}

func canonicalUUID(value string) (string, error) {
	const length = 36
	var room [length + 2]byte
	text := room[:0]
	for _, c := range []byte(strings.Trim(value, "{}")) {
		if c == '-' {
			continue
		}
		if 'A' <= c && c <= 'F' {
			c += 'a' - 'A'
		}
		if len(text) >= length || (c < '0' || c > '9') && (c < 'a' || c > 'f') {
			text = nil
			break
		}
		if n := len(text); n == 8 || n == 13 || n == 18 || n == 23 {
			text = append(text, '-')
		}
		text = append(text, c)
	}
	switch {
	case len(text) != length:
		return "", fmt.Errorf("%q is not a UUID", value)
	case string(text) != value:
		return string(text), nil
	}
	return value, nil
}
