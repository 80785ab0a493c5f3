package admin

import (
	"bytes"
	"embed"
	"html/template"
	"net/http"

	"github.com/dustin/go-humanize"
)

var (
	//go:embed static
	assets embed.FS

	//go:embed page.html
	pageText string

	pageTemplate = template.Must(template.New("page").Funcs(template.FuncMap{
		"age":   formatAge,
		"ms":    formatLatency,
		"rate":  formatRate,
		"size":  formatSize,
		"lag":   humanize.Bytes,
		"comma": humanize.Comma,
		"total": func(n uint64) string { return humanize.Comma(int64(n)) },
		"count": func(n int) string { return humanize.Comma(int64(n)) },
	}).Parse(pageText))
)

// page is what the status page shows.
type page struct {
	Status
	// Troubled lists the shards that are not Fresh.
	Troubled []ShardStatus
}

func (s *Server) page(w http.ResponseWriter, _ *http.Request) {
	p := page{Status: s.status()}
	for _, shard := range p.Shards {
		if shard.Health() != Fresh {
			p.Troubled = append(p.Troubled, shard)
		}
	}
	var html bytes.Buffer
	if err := pageTemplate.Execute(&html, p); err != nil {
		refuse(w, http.StatusInternalServerError, err.Error())
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	_, _ = html.WriteTo(w) // fails only if the browser has gone
}

// Link is the address of another node's page, in the scheme of this one.
func (page) Link(addr string) string { return "//" + addr + "/" }
