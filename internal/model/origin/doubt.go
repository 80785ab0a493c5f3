package origin

import "slices"

// Doubt is a table's Problem that comes of a server's settings. Those are not in the log, so a doubt can come and go under one fingerprint.
type Doubt struct{ Table, Problem string }

// Doubts lists the tables that have a Problem, and a Plan all the same. The catalog may be nil.
func (c *Catalog) Doubts() (doubts []Doubt) {
	for i := 0; c != nil && i < len(c.Tables); i++ {
		if t := &c.Tables[i]; t.Problem != "" && t.Followed() {
			doubts = append(doubts, Doubt{t.Name, t.Problem})
		}
	}
	return doubts
}

// WithDoubts returns a catalog that has just these doubts. That is c itself if they are its own.
func (c *Catalog) WithDoubts(doubts []Doubt) *Catalog {
	result := c
	for i := range c.Tables {
		table, problem := &c.Tables[i], ""
		if at := slices.IndexFunc(doubts, func(d Doubt) bool { return d.Table == table.Name }); at >= 0 {
			problem = doubts[at].Problem
		}
		if table.Plan == "" || table.Problem == problem {
			continue
		}
		if result == c {
			result = &Catalog{Fingerprint: c.Fingerprint, Tables: slices.Clone(c.Tables)}
		}
		result.Tables[i].Problem = problem
	}
	return result
}
