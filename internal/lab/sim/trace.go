package sim

import (
	"bytes"
	"fmt"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/list"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/protocol"
)

// describe words a message as the process that receives it would see it.
func (p *process) describe(m protocol.Message) string {
	age := func(at clock.Instant) time.Duration { return p.now().Sub(at).Round(time.Microsecond) }
	text := fmt.Sprintf("s%d r%03d ", m.Shard, m.Registration%1000)
	switch {
	case m.Poll != nil:
		return text + fmt.Sprintf("poll follow=%d applied=%v need=%v", m.Poll.Follow, m.Poll.Applied, m.Poll.Need)
	case m.Want != nil:
		return text + fmt.Sprintf("want %s need=%v wait=%v", m.Want.Key, m.Want.Need, m.Want.Wait)
	case m.Result != nil:
		return text + fmt.Sprintf("result %s ownHorizon=%v", describeEntry(m.Result.Entry), age(m.Result.OwnHorizon))
	case m.Report != nil:
		r := m.Report
		text += fmt.Sprintf("report timeline=%d guard=%t facts=%03d/%d durable=%v source=%v log=%v..%v proof=%v %s",
			r.History.Timeline, r.Guard, r.Version.Fingerprint%1000, r.Version.Epoch, r.Durable, r.Source, r.Base, r.Head, r.ProofAge, r.Problem)
		text += fmt.Sprintf(" incarnation=%d %v..%v lost=%t seen=%v", 2*token.IncarnationOf(r.Incarnation.Booted), r.Incarnation.Resumed, r.Incarnation.Held, r.Incarnation.Lost, age(r.Incarnation.Seen))
		if r.Facts != nil {
			text += fmt.Sprintf(" since=%v", r.Facts.Since)
		}
		if f := r.Feed; f != nil {
			text += fmt.Sprintf(" feed %v..%v horizon=%v %s", f.From, f.To, age(f.Horizon), describeCommits(f.Commits))
		}
		return text
	case m.Hints != nil:
		return text + fmt.Sprint("hints ", m.Hints.Keys)
	case m.CopyAsk != nil:
		return text + "ask for a copy of " + m.CopyAsk.Key
	case m.Copy != nil:
		return text + fmt.Sprintf("copy held=%t %s", m.Copy.Held, describeEntry(m.Copy.Entry))
	case m.WarmReply != nil:
		for _, entry := range m.WarmReply.Entries {
			text += "copy " + describeEntry(entry) + "; "
		}
		return text
	case m.Uses != nil:
		return text + fmt.Sprint("uses ", m.Uses.Keys)
	case m.WarmAsk != nil:
		return text + "asks for copies"
	}
	return text + "notice"
}

func describeRow(row []byte) string {
	if hasHeader := len(row) > list.HeaderBytes && row[list.HeaderBytes-1] == 0; hasHeader {
		row = list.JSON(row)
	}
	if bytes.HasPrefix(row, []byte("[")) {
		return string(bytes.ReplaceAll(row, []byte(" "), nil))
	}
	return "v" + string(bytes.Trim(row[:min(len(row), 10)], " \x00"))
}

func describeEntry(e protocol.Entry) string {
	return fmt.Sprintf("%s %s %d:%v..%v facts=%03d/%d", e.Key, describeRow(e.Row), e.Timeline, e.Lower, e.Upper, e.Fingerprint%1000, e.Epoch)
}

func describeCommits(commits []origin.Commit) (text string) {
	for _, commit := range commits {
		// Of a bulk commit only the end is of interest.
		commit.Changes = commit.Changes[max(0, len(commit.Changes)-24):]
		text += fmt.Sprintf("[%v", commit.End)
		if len(commit.Tables) > 0 {
			text += " table"
		}
		for _, c := range commit.Changes {
			text += " " + c.Key + " " + [...]string{describeRow(c.Row), "deleted", "invalid", "edited"}[c.Op]
		}
		text += "]"
	}
	return text
}

func describeSample(s origin.Sample, err error) string {
	if err != nil {
		return "probe failed: " + err.Error()
	}
	return fmt.Sprintf("sample timeline=%d primary=%t held=%v replayed=%v after=%v facts=%03d/%d locked=%t running=%d %+v",
		s.History.Timeline, s.Primary, s.Held, s.Replayed, s.After, s.Catalog.Fingerprint%1000, s.Ownership.Epoch, s.Locked, len(s.Snapshot.Running), s.Interlock)
}

func describeAnswer(q *request, a cache.Answer) string {
	from := "a dead node"
	if q.process != nil {
		from = string(q.process.node.id)
	}
	return fmt.Sprintf("%s read of %s from %s, begun %.6f with %q: %s %s hit=%t %q %s",
		[...]string{"plain", "session", "strict", read.Causal: "causal", read.Spanned: "spanned"}[q.mode], q.Key.Name, from, q.Began.Seconds(), q.token,
		[...]string{"found", "absent", "refused", "elsewhere", "invalid", "lost"}[a.Status], describeRow(a.Row), q.hit, a.Token, a.Reason)
}
