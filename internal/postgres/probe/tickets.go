package probe

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"slices"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
)

const ticketNotesSQL = "SELECT coalesce(freshet.ticket_notes(), 'null'), pg_snapshot_xmax(pg_current_snapshot())"

// askTickets has a batch read what a primary knows of the tickets of the runs before its own, if the set-up has tickets.
// The batch must already ask for the ownership.
func (s *connection) askTickets(batch *postgres.Batch, ownership *origin.Ownership, result **origin.Tickets) {
	askIfCallable(batch, "ticket_notes", ticketNotesSQL, func(rows [][]string) error {
		tickets, r := new(origin.Tickets), reply{rows: rows}
		*result = tickets
		if err := decodeNotes(rows[0][0], &tickets.Notes); err != nil {
			return err
		}
		// The present run's note changes with every ticket, and judges none.
		tickets.Notes = slices.DeleteFunc(tickets.Notes, func(n origin.TicketNote) bool { return n.Run == origin.RunOf(s.booted) })
		if len(tickets.Notes) == 0 {
			tickets.Notes = nil
			return nil
		} else if len(ownership.Owned()) > 0 {
			return nil
		}
		// These come with the very sample that shows the shard empty, since it may be removed before the next.
		for _, number := range origin.PagesToKeep(tickets.Notes, origin.FullXID(r.number(rows[0][1]))) {
			permit := origin.PagePermit{Number: number, Void: math.MaxInt64}
			batch.Add(pageSQL(permit), func(rows [][]string) error {
				page, err := s.decodePage(&reply{rows: rows}, permit)
				if page == nil {
					return cmp.Or(err, errShape)
				}
				tickets.Pages = append(tickets.Pages, *page)
				return nil
			})
		}
		return r.err
	})
}

// lastPage has the highest id that a bigint can hold. A token can name a later one, which no transaction has.
const lastPage = 1<<63/origin.PageIDs - 2

func pageSQL(permit origin.PagePermit) string {
	const sql = `SELECT CASE WHEN extract(epoch FROM clock_timestamp()) * 1000000 <= %d THEN freshet.ticket_page(%d)::text ELSE 'null' END`
	return fmt.Sprintf(sql, permit.Void, min(permit.Number, lastPage))
}

// decodePage reads the row of pageSQL. It returns nil if the permit was void by then.
func (s *connection) decodePage(r *reply, permit origin.PagePermit) (*origin.StatusPage, error) {
	var page *origin.StatusPage
	switch err := json.Unmarshal([]byte(r.row(1)[0]), &page); {
	case err != nil, page != nil && page.Run != origin.RunOf(s.booted):
		return nil, errShape
	case page != nil:
		page.Number = permit.Number
	}
	return page, nil
}

// page answers origin.Question.Page. It returns nil unless the session has shown a primary with tickets.
func (p *Prober) page(ctx context.Context, permit *origin.PagePermit) (*origin.StatusPage, error) {
	if permit == nil || p.known.marks.session != p.session || p.known.tickets == nil {
		return nil, nil
	}
	r, err := p.session.exchange(ctx, []string{pageSQL(*permit)})
	if err != nil {
		return nil, err
	}
	return p.session.decodePage(r, *permit)
}
