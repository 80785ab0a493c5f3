package lineage

import (
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

const (
	firstRun, secondRun, thirdRun, unseenRun origin.ServerTime = 1e6, 2e6, 3e6, 4e6

	arrival clock.Instant = 5
)

type event func(*Log)

// begins has a primary begin on a history, and flush as far as held.
func begins(history wal.History, next protocol.Incarnation, held wal.LSN) event {
	return func(v *Log) {
		if !history.Equal(v.History) {
			v.Lineage.Fork(history)
		}
		v.History = history
		v.Lineage.Follow(next)
		v.Lineage.Advance(Progress{Held: held})
	}
}

func advances(progress Progress) event { return func(v *Log) { v.Lineage.Advance(progress) } }

// noted gives the current run's database the notes of some earlier ones.
func noted(earlier ...origin.Note) event {
	return func(v *Log) {
		own := v.Lineage.runs[len(v.Lineage.runs)-1]
		v.Lineage.Heed(append(earlier, origin.Note{Booted: own.Booted, Began: own.Start.Replayed}), 0)
	}
}

func forkAt(lsn wal.LSN, targeted ...wal.Timeline) wal.History {
	return wal.History{System: 1, Timeline: 2, Forks: []wal.Position{{Timeline: 1, LSN: lsn}}, Targeted: targeted}
}

func TestTheFateOfAWritersToken(t *testing.T) {
	original := wal.History{System: 1, Timeline: 1}
	var (
		start    = begins(original, protocol.Incarnation{Booted: firstRun, Resumed: 100}, 450)
		failOver = begins(forkAt(500), protocol.Incarnation{Booted: thirdRun, Resumed: 500}, 900)
		recovery = begins(forkAt(500, 1), protocol.Incarnation{Booted: thirdRun, Resumed: 500}, 900)
		undo     = begins(original, protocol.Incarnation{Booted: firstRun, Resumed: 100, Lost: true}, 900)
		restore  = begins(original, protocol.Incarnation{Booted: secondRun, Resumed: 200, Lost: true, Astray: []string{"b"}}, 700)
		restart  = begins(original, protocol.Incarnation{Booted: thirdRun, Resumed: 800, Member: "renamed"}, 900)
		// The restored primary had checkpointed when it was first seen.
		seenLate = begins(original, protocol.Incarnation{Booted: secondRun, Recovered: 200, Resumed: 9000}, 9000)
		shown    = begins(original, protocol.Incarnation{Booted: secondRun, Recovered: 200, Resumed: 9000, Lost: true}, 9000)
		promote  = begins(forkAt(500), protocol.Incarnation{Booted: thirdRun, Member: "b"}, 900)
		upgrade  = begins(wal.History{System: 2, Timeline: 1}, protocol.Incarnation{Booted: secondRun, Resumed: 64 << 20}, 65<<20)
		dump     = begins(wal.History{System: 2, Timeline: 1}, protocol.Incarnation{Booted: secondRun, Resumed: 800}, 900)
		swap     = begins(wal.History{System: 2, Timeline: 1}, protocol.Incarnation{Booted: firstRun, Resumed: 64 << 20}, 65<<20)
		template = begins(wal.History{System: 1 + wal.SystemOf(0, 7), Timeline: 1}, protocol.Incarnation{Booted: secondRun, Resumed: 64 << 20}, 65<<20)
		swapLate = begins(wal.History{System: 2, Timeline: 1}, protocol.Incarnation{Booted: firstRun, Resumed: 100, Held: 600}, 900)
		far      = advances(Progress{Held: 64 << 20})
		again    = func(history wal.History, at wal.LSN) event {
			return begins(history, protocol.Incarnation{Booted: thirdRun, Resumed: at}, at)
		}
		noQuorum = advances(Progress{Held: 450, Unquorate: wal.Never})
		idle     = advances(Progress{Held: 900, Idle: protocol.Idle{After: firstRun, Through: 600}})
		lull     = func(v *Log) {
			v.Lineage.Advance(Progress{Held: 900, Unquorate: wal.Never})
			v.Lineage.NotePiece(450, 600, 400)
		}
		// The notes show that the log is that of a copy from 200, which ran unseen.
		copied  = noted(origin.Note{Booted: firstRun, Began: 100}, origin.Note{Booted: unseenRun, Began: 200})
		newNode = func(v *Log) { *v = Log{Quorum: true} }
		told    = func(v *Log) {
			old := *v
			*v = Log{Quorum: true}
			begins(old.History, protocol.Incarnation{Booted: old.Lineage.runs[len(old.Lineage.runs)-1].Booted, Resumed: 900}, 900)(v)
			v.Lineage.Learn(old.Lineage.Earlier())
		}
	)
	for name, c := range map[string]struct {
		events   []event
		writer   origin.ServerTime
		timeline wal.Timeline
		lsn      wal.LSN
		want     Fate
	}{
		"before a fork":                           {[]event{failOver}, firstRun, 1, 400, Familiar},
		"past a quorum's failover":                {[]event{failOver}, firstRun, 1, 600, Foreign},
		"past a failover with no quorum in force": {[]event{noQuorum, failOver}, firstRun, 1, 600, Lost},
		"past a failover, of an earlier lapse":    {[]event{advances(Progress{Unquorate: 300}), failOver}, firstRun, 1, 600, Foreign},
		"past a failover into a lapse":            {[]event{advances(Progress{Unquorate: 550}), failOver}, firstRun, 1, 540, Lost},
		"past a fork that discarded durable log":  {[]event{advances(Progress{Durable: 550}), failOver}, firstRun, 1, 540, Lost},
		"past a recovery's target":                {[]event{recovery}, firstRun, 1, 600, Lost},
		"past a recovery's target, at a new node": {[]event{newNode, recovery, noted(origin.Note{Booted: firstRun})}, firstRun, 1, 600, Lost},
		"past a quorum's failover, with notes":    {[]event{watches, failOver, noted(origin.Note{Booted: firstRun})}, firstRun, 1, 602, Foreign},
		"of log that the quorum had":              {[]event{watches, failOver, noted(origin.Note{Booted: firstRun})}, firstRun, 1, 600, Lost},
		"past a restore":                          {[]event{restore}, firstRun, 1, 400, Lost},
		"past a restore, at a new node":           {[]event{newNode, restore, noted(origin.Note{Booted: firstRun})}, firstRun, 1, 400, Lost},
		"past a restore and a failover":           {[]event{restore, failOver}, firstRun, 1, 400, Lost},
		"of an unseen run, a restore and restart": {[]event{restore, restart}, unseenRun, 1, 400, Lost},
		"of an unseen run, where one was cut":     {[]event{begins(original, protocol.Incarnation{Booted: secondRun, Resumed: 200}, 300), again(original, 440)}, unseenRun, 1, 400, Lost},
		"of an unseen run before a restart":       {[]event{restore, restart, noted(origin.Note{Booted: unseenRun, Began: 700})}, unseenRun, 1, 750, Foreign},
		"past a restore, by the word of others":   {[]event{restore, restart, told}, firstRun, 1, 750, Lost},
		"with no quorum, by the word of others":   {[]event{noQuorum, failOver, told}, firstRun, 1, 600, Lost},
		"past a restore that was seen late":       {[]event{seenLate}, firstRun, 1, 400, Lost},
		"within a record that a crash tore":       {[]event{seenLate}, firstRun, 1, 8192, Familiar},
		"at a page's end, past a known restore":   {[]event{shown}, firstRun, 1, 8192, Lost},
		"of an unseen run, at that page's end":    {[]event{shown}, unseenRun, 1, 8192, Lost},
		"before a restart under another name":     {[]event{restart}, firstRun, 1, 700, Familiar},
		"of a restored log, and a replica astray": {[]event{restore, promote}, secondRun, 1, 400, Lost},
		"of the log that such a replica has":      {[]event{restore, promote}, firstRun, 1, 400, Lost},
		"of a restore, and then the original":     {[]event{far, restore, again(original, 64<<20+100)}, secondRun, 1, 400, Lost},
		"of the original, which is back":          {[]event{far, restore, again(original, 64<<20+100)}, firstRun, 1, 400, Lost},
		"of a restore, and then a later copy":     {[]event{far, restore, again(original, 32<<20)}, secondRun, 1, 400, Lost},
		"of a restore, and then a promoted copy":  {[]event{far, restore, again(forkAt(32<<20), 32<<20)}, secondRun, 1, 400, Lost},
		"of a restore, and then another":          {[]event{far, restore, again(original, 500)}, secondRun, 1, 400, Lost},
		"of a restore, and then a restart":        {[]event{far, restore, again(original, 8<<20)}, secondRun, 1, 400, Familiar},
		"of a restore, and then a failover":       {[]event{far, restore, failOver}, secondRun, 1, 400, Familiar},
		"of a restore, and a copy of the first log": {[]event{advances(Progress{Held: 9000}), restore,
			begins(forkAt(9000), protocol.Incarnation{Booted: thirdRun, Member: "b"}, 9000)}, secondRun, 1, 400, Lost},
		"of a failover that was undone":                 {[]event{failOver, undo}, thirdRun, 2, 600, Lost},
		"of that, to an uncached table":                 {[]event{failOver, idle, undo}, thirdRun, 2, 600, Lost},
		"of a read there, before any change":            {[]event{failOver, idle, undo}, thirdRun, 2, 600, Foreign},
		"of a read, as others tell it":                  {[]event{failOver, idle, undo, told}, thirdRun, 2, 600, Foreign},
		"of a read, past what the feed had":             {[]event{failOver, idle, undo}, thirdRun, 2, 601, Lost},
		"of a read, and an earlier restore":             {[]event{failOver, idle, seenLate}, thirdRun, 2, 600, Lost},
		"of a read, and an earlier fork":                {[]event{failOver, idle, begins(forkAt(480), protocol.Incarnation{Booted: secondRun, Resumed: 480}, 900)}, thirdRun, 2, 600, Lost},
		"of a read, and a restore that only notes show": {[]event{failOver, idle, begins(original, protocol.Incarnation{Booted: secondRun, Resumed: 800}, 900), copied}, thirdRun, 2, 600, Lost},
		"of a read in a lull":                           {[]event{lull, failOver}, firstRun, 1, 600, Foreign},
		"of a read in a lull, on a copy's log":          {[]event{lull, failOver, copied}, firstRun, 1, 600, Lost},
		"of a read in a lull, and an earlier restore":   {[]event{failOver, lull, seenLate}, thirdRun, 2, 600, Lost},
		"of a primary that is back":                     {[]event{noQuorum, failOver, undo}, firstRun, 1, 600, Familiar},
		"of a primary that is back, and restarted":      {[]event{noQuorum, failOver, restart}, firstRun, 1, 600, Familiar},
		"of a timeline that no member has":              {nil, unseenRun, 2, 600, Lost},
		"before an upgrade":                             {[]event{upgrade}, firstRun, 1, 400, Foreign},
		"past a quorum's failover and an upgrade":       {[]event{failOver, upgrade}, firstRun, 1, 600, Foreign},
		"lost before an upgrade":                        {[]event{noQuorum, failOver, upgrade}, firstRun, 1, 600, Lost},
		"before a dump into a longer log":               {[]event{advances(Progress{Held: 450, Heritage: 7}), upgrade}, firstRun, 1, 400, Lost},
		"before a dump":                                 {[]event{dump}, firstRun, 1, 400, Lost},
		"of a database that was swapped out":            {[]event{swap}, firstRun, 1, 450, Lost},
		"of that, after its last probe":                 {[]event{swapLate}, firstRun, 1, 600, Lost},
		"of that, at a node that is told":               {[]event{swapLate, told}, firstRun, 1, 600, Lost},
		"of its successor, once that was seen":          {[]event{swapLate, told}, firstRun, 1, 610, Familiar},
		"of that, by the word of others":                {[]event{swap, told}, firstRun, 1, 450, Lost},
		"of its successor, by the word of others":       {[]event{swap, told}, firstRun, 1, 800, Familiar},
		"before a copy from a template":                 {[]event{template}, firstRun, 1, 400, Lost},
		"of the database that was swapped in":           {[]event{swap}, firstRun, 1, 460, Familiar},
	} {
		v := &Log{Quorum: true}
		start(v)
		for _, event := range c.events {
			event(v)
		}
		wrote := !strings.HasPrefix(name, "of a read")
		part := asSpelled(token.Part{Incarnation: token.IncarnationOf(c.writer), Exact: wrote, Position: wal.Position{Timeline: c.timeline, LSN: c.lsn}})
		// The store may have gone back to the token's log, until there is news from after the read.
		v.Horizon = arrival - 1
		if got, _ := v.Judge(part, arrival); got != min(c.want, Doubtful) {
			t.Errorf("%s: fate %d with no news, want %d", name, got, min(c.want, Doubtful))
		}
		v.Horizon, v.Lineage.progress.Seen = arrival, arrival
		if got, _ := v.Judge(part, arrival); got != c.want {
			t.Errorf("%s: fate %d, want %d", name, got, c.want)
		}
	}
}

func TestATokenPastTheEndOfItsOwnRunIsLost(t *testing.T) {
	v := &Log{Horizon: arrival}
	begins(wal.History{System: 1, Timeline: 1}, protocol.Incarnation{Booted: firstRun, Resumed: 100}, 0)(v)
	part := &token.Part{Incarnation: token.IncarnationOf(firstRun), Exact: true, Position: wal.Position{Timeline: 1, LSN: 400}}
	for seen, want := range map[clock.Instant]Fate{arrival - 1: Familiar, arrival: Lost} {
		v.Lineage.Advance(Progress{Held: 300, Seen: seen})
		if got, _ := v.Judge(part, arrival); got != want {
			t.Errorf("with the primary seen at %d: fate %d, want %d", seen, got, want)
		}
	}
}
