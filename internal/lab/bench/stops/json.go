package stops

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/freshet/freshet/internal/lab/bench/trips"
)

// Answer is what a look-up returned, taken apart.
type Answer struct {
	View trips.View
	// Stops are in the order given, if the look-up has one, and otherwise by ID.
	Stops []Stop
	// Wide says that they have the column which add_column adds.
	Wide bool
}

// Parse reads an answer: for NextStop a row or nil, and for the others an array. It takes only
// the form that the manual gives, with the columns in order and no spaces.
func Parse(view trips.View, text []byte) (Answer, error) {
	a, p := Answer{View: view}, parser{rest: string(text)}
	switch {
	case view != trips.NextStop:
		p.expect("[")
		for p.err == nil && !p.skip("]") {
			if len(a.Stops) > 0 {
				p.expect(",")
			}
			p.row(&a)
		}
	case text != nil:
		p.row(&a)
	}
	if p.rest != "" {
		p.fail("the end")
	}
	if view.OfRider() {
		slices.SortFunc(a.Stops, func(a, b Stop) int { return cmp.Compare(a.ID, b.ID) })
	}
	return a, p.err
}

// parser keeps its first error. encoding/json would cost the bench more than the read costs the client.
type parser struct {
	rest string
	err  error
}

func (p *parser) row(a *Answer) {
	a.Stops = append(a.Stops, Stop{
		ID: p.number(`{"id":`), Trip: p.number(`,"trip":`), Rider: p.number(`,"rider":`), Status: Status(p.text(`,"status":"`)),
		Due: p.number(`,"due":`), Place: p.text(`,"place":"`), Step: p.number(`,"step":`),
	})
	wide := p.skip(`,"note":null`)
	if len(a.Stops) > 1 && wide != a.Wide {
		p.err = cmp.Or(p.err, errors.New("only some rows have the added column"))
	}
	a.Wide = wide
	p.expect("}")
}

func (p *parser) fail(wanted string) {
	if p.err == nil {
		p.err = fmt.Errorf("found %.20q in place of %s", p.rest, wanted)
	}
}

func (p *parser) skip(literal string) (found bool) {
	p.rest, found = strings.CutPrefix(p.rest, literal)
	return found
}

func (p *parser) expect(literal string) {
	if !p.skip(literal) {
		p.fail(literal)
	}
}

func (p *parser) number(label string) int64 {
	p.expect(label)
	end := max(0, strings.IndexAny(p.rest, ",}"))
	n, err := strconv.ParseInt(p.rest[:end], 10, 64)
	if err != nil {
		p.fail("a number")
	}
	p.rest = p.rest[end:]
	return n
}

func (p *parser) text(label string) (text string) {
	p.expect(label)
	text, p.rest, _ = strings.Cut(p.rest, `"`) // With no quote, the next label is missing.
	return text
}

// AppendAnswer appends a look-up's result as a cache would return it. No Next stop is nil.
func AppendAnswer(dst []byte, view trips.View, result []Stop) []byte {
	switch {
	case view != trips.NextStop:
		return AppendList(dst, result)
	case len(result) == 0:
		return nil
	default:
		return result[0].appendJSON(dst)
	}
}

// AppendList appends a JSON array. It has no character that SQL would need escaped.
func AppendList(dst []byte, list []Stop) []byte {
	dst = append(dst, '[')
	for i, stop := range list {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = stop.appendJSON(dst)
	}
	return append(dst, ']')
}

func (s Stop) appendJSON(dst []byte) []byte {
	return fmt.Appendf(dst, `{"id":%d,"trip":%d,"rider":%d,"status":"%s","due":%d,"place":"%s","step":%d}`,
		s.ID, s.Trip, s.Rider, s.Status, s.Due, s.Place, s.Step)
}

// String names each stop by its number in the trip and its step.
func (a Answer) String() string {
	names := make([]string, len(a.Stops))
	for i, stop := range a.Stops {
		names[i] = fmt.Sprintf("%d@%d", stop.ID&(1<<stopBits-1), stop.Step)
	}
	return fmt.Sprint("the stops ", names)
}
