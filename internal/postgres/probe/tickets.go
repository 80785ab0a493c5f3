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

// loadTickets reads what a primary knows of the tickets of the runs before its own. It returns nil if the set-up has no tickets.
func (s *connection) loadTickets(ctx context.Context, ownership *origin.Ownership) (*origin.Tickets, error) {
	rows, err := postgres.Query(ctx, s.conn, "SELECT "+callableSQL+"'ticket_notes')")
	if err != nil || rows[0][0] != "t" {
		return nil, err
	}
	rows, err = postgres.Query(ctx, s.conn, "SELECT coalesce(freshet.ticket_notes(), 'null'), pg_snapshot_xmax(pg_current_snapshot())")
	if err != nil {
		return nil, err
	}
	tickets, r := new(origin.Tickets), reply{rows: rows}
	if err := json.Unmarshal([]byte(rows[0][0]), &tickets.Notes); err != nil {
		return nil, fmt.Errorf("the sequences in schema freshet have been altered (%w); run the output of freshet setup on the primary", err)
	}
	// The present run's note changes with every ticket, and judges none.
	tickets.Notes = slices.DeleteFunc(tickets.Notes, func(n origin.TicketNote) bool { return n.Run == origin.RunOf(s.booted) })
	if len(tickets.Notes) == 0 {
		return new(origin.Tickets), nil
	} else if len(ownership.Owned()) > 0 {
		return tickets, nil
	}
	// These come with the very sample that shows the shard empty, since it may be removed before the next.
	for _, number := range origin.PagesToKeep(tickets.Notes, origin.FullXID(r.number(rows[0][1]))) {
		page, err := s.readPage(ctx, origin.PagePermit{Number: number, Void: math.MaxInt64})
		if page == nil {
			return nil, cmp.Or(err, errShape)
		}
		tickets.Pages = append(tickets.Pages, *page)
	}
	return tickets, r.err
}

// lastPage has the highest id that a bigint can hold. A token can name a later one, which no transaction has.
const lastPage = 1<<63/origin.PageIDs - 2

const pageSQL = `SELECT CASE WHEN extract(epoch FROM clock_timestamp()) * 1000000 <= %d THEN freshet.ticket_page(%d)::text ELSE 'null' END`

// readPage asks a primary that has tickets for a page of statuses. It returns nil if the permit was void by then.
func (s *connection) readPage(ctx context.Context, permit origin.PagePermit) (*origin.StatusPage, error) {
	r, err := s.exchange(ctx, []string{fmt.Sprintf(pageSQL, permit.Void, min(permit.Number, lastPage))})
	if err != nil {
		return nil, err
	}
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
	return p.session.readPage(ctx, *permit)
}
