package admin

import (
	"fmt"

	"github.com/freshet/freshet/internal/model/placement"
)

// DescribeCopies says how many nodes hold each key, and whether they chose that.
func (s Status) DescribeCopies() string {
	text := fmt.Sprintf("Each key is on %d of %d nodes", s.Copies, len(s.Nodes))
	if s.AutoCopies {
		return text + ", as copies: auto has chosen."
	}
	return text + "."
}

// MemoryFindings says whether the rows that are being read fit.
func (s Status) MemoryFindings() []Finding {
	f := Finding{Health: Degraded, Subject: string(s.Node), Remedy: "Raise memory, or add nodes."}
	alone := len(s.Nodes) == 1
	switch {
	case s.CopiesThatFit < s.Copies:
		f.Problem = "it is short of memory, and evicts rows that are being read"
		if !s.AutoCopies && !alone {
			f.Remedy = "Raise memory, or set copies: auto and reload."
		}
	case s.AutoCopies && s.Copies == int(placement.One) && !alone:
		f.Problem = "the rows do not fit twice, so if it were lost, its keys would be refused until it is removed, and then be read from the database"
	default:
		return nil
	}
	return []Finding{f}
}
