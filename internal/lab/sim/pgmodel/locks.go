package pgmodel

import (
	"slices"

	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/origin"
)

// AdvisoryLocks are those of one server.
type AdvisoryLocks struct {
	loop *virtual.Loop
	// holders has the session that holds each share of the origin limit.
	holders [origin.Shares]*Connection
	// admitters hold the admission lock, which any number of sessions may share.
	admitters []*Connection
}

// ReleaseAll is what a crash does, or an administrator who ends the holders' sessions.
func (l *AdvisoryLocks) ReleaseAll() { l.holders, l.admitters = [origin.Shares]*Connection{}, nil }

// alive reports whether the server still has a session.
func (l *AdvisoryLocks) alive(session *Connection) bool {
	return !session.closed && l.loop.Now()-session.lastUsed <= sessionTimeout
}

func (l *AdvisoryLocks) setShares(session *Connection, wanted origin.Locks) (locked, anew origin.Locks) {
	for share, h := range l.holders {
		if h != nil && !l.alive(h) {
			h = nil
		}
		anew[share] = wanted[share] && h == nil
		if anew[share] {
			h = session
		} else if !wanted[share] && h == session {
			h = nil
		}
		l.holders[share], locked[share] = h, h == session
	}
	session.lastUsed = l.loop.Now()
	return locked, anew
}

func (l *AdvisoryLocks) setAdmission(session *Connection, wanted bool) {
	l.admitters = slices.DeleteFunc(l.admitters, func(other *Connection) bool { return other == session || !l.alive(other) })
	if wanted {
		l.admitters = append(l.admitters, session)
	}
}

func (l *AdvisoryLocks) admit() bool { return slices.ContainsFunc(l.admitters, l.alive) }
