package origin

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"strings"
)

// Unconfined is the cluster's memory of the tables that one shard does not have Confined.
type Unconfined struct {
	// Tables has their names, with a space between each two. No name has one, and a list could not be compared.
	Tables string `json:",omitempty"`
	// Known has, in the same form, the Routed name of each table that the shard was asked about. It is empty if that was never recorded.
	Known string `json:",omitempty"`
	// Number counts the changes of both.
	Number uint64 `json:",omitempty"`
}

// Names lists the tables.
func (u Unconfined) Names() []string { return strings.Fields(u.Tables) }

// Join returns the later of the two.
func (u Unconfined) Join(other Unconfined) Unconfined {
	if cmp.Or(cmp.Compare(other.Number, u.Number), cmp.Compare(other.Tables, u.Tables), cmp.Compare(other.Known, u.Known)) > 0 {
		return other
	}
	return u
}

// Routed returns the table's name, a digest of how it is routed, and one of any Source, with colons between. A split moves no row, so the number of buckets is left out.
func (t *Table) Routed() string {
	r := t.Routing
	routed := fmt.Sprintf("%s:%08x:", t.Name, crc32.ChecksumIEEE(fmt.Appendf(nil, "%q %q %q %d", r.By, r.Function, r.Bounds, t.RouteColumn)))
	if t.Source != "" {
		routed += fmt.Sprintf("%08x", crc32.ChecksumIEEE([]byte(t.Source)))
	}
	return routed
}

// Unconfined returns what the catalog shows, with no Number. A table that does not exist holds no row, and counts as confined.
func (c *Catalog) Unconfined() Unconfined {
	var names, known []string
	for i := range c.Tables {
		t := &c.Tables[i]
		missing := t.Problem != "" && len(t.Relations) == 0
		if known = append(known, t.Routed()); !t.Confined && !missing {
			names = append(names, t.Name)
		}
	}
	return Unconfined{Tables: strings.Join(names, " "), Known: strings.Join(known, " ")}
}
