package stream

import (
	"bytes"
	"errors"
	"slices"

	"github.com/freshet/freshet/internal/model/scan"
)

var errMalformed = errors.New("malformed replication message")

// The kinds of pgoutput message, in version 2 of its protocol.
const (
	kindBegin        = 'B'
	kindCommit       = 'C'
	kindOrigin       = 'O'
	kindRelation     = 'R'
	kindType         = 'Y'
	kindInsert       = 'I'
	kindUpdate       = 'U'
	kindDelete       = 'D'
	kindTruncate     = 'T'
	kindStreamStart  = 'S'
	kindStreamStop   = 'E'
	kindStreamCommit = 'c'
	kindStreamAbort  = 'A'
)

// The kinds of value in a tuple. The last is our own.
const valueNull, valueUnchanged, valueText, valueOmitted = 'n', 'u', 't', 'x'

// cursor reads the fields of a message, whose numbers are big-endian.
type cursor struct{ scan.Cursor }

func over(message []byte) *cursor { return &cursor{scan.Cursor{Rest: message}} }

func (c *cursor) uint16() uint16 { return uint16(c.Big(2)) }
func (c *cursor) uint32() uint32 { return uint32(c.Big(4)) }
func (c *cursor) uint64() uint64 { return c.Big(8) }

func (c *cursor) string() string {
	text := c.Take(bytes.IndexByte(c.Rest, 0))
	c.Take(1)
	return string(text)
}

// description is a Relation message: a table as it was when the changes that follow were written.
type description struct {
	oid     uint32
	columns []column
}

type column struct {
	name string
	// identity says that the column is part of the replica identity.
	identity bool
}

func (c *cursor) description() description {
	d := description{oid: c.uint32()}
	_, _, _ = c.string(), c.string(), c.Byte() // the schema, the name and the kind of replica identity
	for n := c.uint16(); n > 0 && !c.Short; n-- {
		d.columns = append(d.columns, column{identity: c.Byte()&1 != 0, name: c.string()})
		c.Take(2 * 4) // the type and its modifier
	}
	return d
}

// presence is what a tuple says about one column.
type presence uint8

const (
	_ presence = iota // a column that the tuple lacks
	// omitted stands for a long value of a long message.
	omitted
	null
	// unchanged stands for an out-of-line value that an update did not touch.
	unchanged
	present
)

type value struct {
	presence presence
	text     []byte
}

type tuple []value

// at returns a column's value, which is missing if the tuple ends before it.
func (t tuple) at(i int) value {
	if i < len(t) {
		return t[i]
	}
	return value{}
}

// lacks reports whether the tuple leaves a column's value unknown.
func (t tuple) lacks(i int) bool { return t.at(i).presence != present && t.at(i).presence != null }

func (t tuple) lacksAny(columns []int) bool { return slices.ContainsFunc(columns, t.lacks) }

// tuple reads as many of a row's values as the message holds, reusing the given tuple.
func (c *cursor) tuple(t tuple) tuple {
	t = t[:0]
	for n := c.uint16(); n > 0; n-- {
		var v value
		switch c.Byte() {
		case valueNull:
			v.presence = null
		case valueUnchanged:
			v.presence = unchanged
		case valueOmitted:
			v.presence = omitted
		case valueText:
			v = value{present, c.Take(int(c.uint32()))}
		}
		if c.Short {
			break
		}
		t = append(t, v)
	}
	return t
}
