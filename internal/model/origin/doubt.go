package origin

import "slices"

// Doubt is a table's Problem that comes of a server's settings, or of its absence. Those are not in the log, so a doubt can come and go under one fingerprint.
type Doubt struct {
	Table, Problem string
	// Relation, if set, is the oid of a table that is Withheld, and stands for its name.
	Relation uint32
}

func (d Doubt) concerns(t *Table) bool {
	if d.Relation == 0 {
		return d.Table == t.Name
	}
	return len(t.Relations) > 0 && d.Relation == t.Relations[0].OID
}

// Doubts lists the tables that have a Problem, and a Plan all the same. The catalog may be nil.
func (c *Catalog) Doubts() (doubts []Doubt) {
	for i := 0; c != nil && i < len(c.Tables); i++ {
		if t := &c.Tables[i]; t.Problem != "" && t.Followed() {
			doubts = append(doubts, Doubt{Table: t.Name, Problem: t.Problem})
		}
	}
	return doubts
}

// WithDoubts returns a catalog that has just these doubts. That is c itself if they are its own.
func (c *Catalog) WithDoubts(doubts []Doubt) *Catalog {
	result := c
	for i := range c.Tables {
		table, doubt := &c.Tables[i], Doubt{}
		if at := slices.IndexFunc(doubts, func(d Doubt) bool { return d.concerns(table) }); at >= 0 {
			doubt = doubts[at]
		}
		if table.Plan == "" || table.Problem == doubt.Problem {
			continue
		}
		if result == c {
			result = &Catalog{Fingerprint: c.Fingerprint, Tables: slices.Clone(c.Tables)}
		}
		result.Tables[i].Problem, result.Tables[i].Withheld = doubt.Problem, doubt.Relation != 0
	}
	return result
}
