// Package ticket has the rules by which a node meets, resolves, drops and judges tickets. It does no I/O. Package token has their text.
//
// The rules keep one thing true. A session that holds an acknowledged ticket is never given a row from before that commit,
// unless it is told that the commit was lost. A ticket that is used too early, or is rolled back, costs at most a needless alarm.
package ticket

import (
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
)

type (
	// ID is a transaction's id with its epoch.
	ID = origin.FullXID
	// Run names one run of a primary, from its start to its stop.
	Run = origin.RunName
)

// RunOf names the run that started at an instant.
func RunOf(booted origin.ServerTime) Run { return origin.RunOf(booted) }

func runOf(p *token.Part) Run { return Run(p.Incarnation % origin.RunNames) }
