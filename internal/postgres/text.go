package postgres

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/freshet/freshet/internal/model/origin"
)

// ParseSnapshot reads the text of a pg_snapshot, such as 10:20:10,14,15.
func ParseSnapshot(text string) (origin.Snapshot, error) {
	first, ids, _ := strings.Cut(text, ":")
	oldest, err := strconv.ParseUint(first, 10, 64)
	if err != nil {
		return origin.Snapshot{}, fmt.Errorf("parse snapshot %q: %w", text, err)
	}
	var xids []origin.XID
	for id := range strings.FieldsFuncSeq(ids, func(r rune) bool { return r == ':' || r == ',' }) {
		xid, err := strconv.ParseUint(id, 10, 64)
		if err != nil {
			return origin.Snapshot{}, fmt.Errorf("parse snapshot %q: %w", text, err)
		}
		xids = append(xids, origin.XID(xid))
	}
	if len(xids) == 0 {
		return origin.Snapshot{}, fmt.Errorf("parse snapshot %q: no upper bound", text)
	}
	return origin.Snapshot{Oldest: origin.FullXID(oldest), Next: xids[0], Running: xids[1:]}, nil
}

var (
	standbyList = regexp.MustCompile(`(?is)^\s*(any|first)?\s*(\d+)\s*\((.*)\)\s*$`)
	standbyName = regexp.MustCompile(`"(?:[^"]|"")*"|[^\s,"]+`)
)

// ParseSyncStandbys returns the names in a value of synchronous_standby_names that the server
// has accepted, and which of them it waits for. They are in lower case, since the server ignores case.
func ParseSyncStandbys(setting string) (names []string, rule origin.SyncRule) {
	rule = origin.SyncRule{Count: 1, InOrder: true}
	if match := standbyList.FindStringSubmatch(setting); match != nil {
		rule.Count, _ = strconv.Atoi(match[2])
		rule.InOrder, setting = !strings.EqualFold(match[1], "any"), match[3]
	}
	for _, name := range standbyName.FindAllString(setting, -1) {
		if name[0] == '"' {
			name = strings.ReplaceAll(name[1:len(name)-1], `""`, `"`)
		}
		names = append(names, strings.ToLower(name))
	}
	return names, rule
}
