package admin

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/freshet/freshet/internal/node/datadir"
)

// unusedNews is how long after a start an unused file is worth pointing out.
const unusedNews = 10 * time.Minute

func collectSavedRows(m series, s *datadir.Status) {
	if s == nil {
		return
	}
	m.gauge("data_dir_healthy", flag(s.Problem == ""), "Whether the node can write to its data_dir.")
	m.counter("data_dir_written_bytes", s.BytesWritten, "Bytes of the files that the node has saved.")
	for number, shard := range s.Shards {
		m := m.with("shard", strconv.Itoa(number))
		m.gauge("shard_saved_rows", float64(shard.Saved.Rows), "Rows in the file that this process last saved.")
		if !shard.Saved.At.IsZero() {
			m.gauge("shard_saved_timestamp_seconds", float64(shard.Saved.At.Unix()), "When that file's rows were current.")
		}
		m.gauge("shard_saved_file_unused", flag(shard.Load.State == datadir.Unused), "Whether the node found a file at its start that it could not use.")
		for outcome, rows := range map[string]uint64{"loaded": shard.Load.Rows, "changed": shard.Load.Changed, "unfit": shard.Load.Unfit} {
			m.with("outcome", outcome).counter("shard_saved_rows_read", rows, "Saved rows that the node read at its start, by outcome: loaded, changed or unfit.")
		}
	}
}

func (s Status) savedRowsFindings() (findings []Finding) {
	if s.SavedRows == nil {
		return nil
	}
	if problem := s.SavedRows.Problem; problem != "" {
		findings = append(findings, Finding{Degraded, string(s.Node), "it cannot save its rows: " + problem, "Reads go on, but a restart may find it cold. Repair data_dir."})
	}
	for _, shard := range s.SavedRows.Shards {
		f := Finding{Fresh, string(s.Node), "it could not use all of a file of saved rows: " + shard.Load.Why, ""}
		if shard.Load.Why != "" && s.Uptime < unusedNews && !slices.Contains(findings, f) {
			findings = append(findings, f)
		}
	}
	return findings
}

// printSavedRows adds a table of the nodes that have a data_dir, if any has.
func printSavedRows(row func(cells ...string), nodes []Status) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(s Status) bool { return s.SavedRows == nil })
	if len(nodes) > 0 {
		row()
		row("NODE", "SAVED ROWS", "ON DISK", "SAVED", "LOADED", "LEFT OUT")
	}
	for _, s := range nodes {
		load, saved := s.SavedRows.Total()
		age, loaded := "", humanize.Comma(int64(load.Rows))
		if !saved.At.IsZero() {
			age = formatAge(time.Since(saved.At)) + " ago"
		}
		if load.State == datadir.Loading {
			loaded += " so far"
		}
		row(string(s.Node), humanize.Comma(saved.Rows), formatSize(saved.Bytes), cmp.Or(age, "not yet"), loaded, humanize.Comma(int64(load.Changed+load.Unfit)))
	}
}
