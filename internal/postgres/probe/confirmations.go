package probe

import (
	"encoding/json"
	"slices"

	"github.com/freshet/freshet/internal/model/origin"
)

// confirmationsSQL asks a primary what it knows of the standbys that its commits may wait for.
const confirmationsSQL = `SELECT coalesce(json_agg(json_build_object(
  'PID', pid, 'Flushed', coalesce(flushed - '0/0', 0), 'PassedOver', passed_over)), '[]') FROM freshet.confirmations()`

// takeConfirmations adds the row of confirmationsSQL to the list that has just been read.
func (s *standbys) takeConfirmations(r *reply) error {
	row := r.row(1)
	if r.err != nil {
		return r.err
	}
	var confirmed []origin.Standby
	err := json.Unmarshal([]byte(row[0]), &confirmed)
	for _, c := range confirmed {
		if i := slices.IndexFunc(s.list, func(listed origin.Standby) bool { return listed.PID == c.PID }); i >= 0 {
			s.list[i].Flushed, s.list[i].PassedOver = c.Flushed, c.PassedOver
		}
	}
	return err
}
