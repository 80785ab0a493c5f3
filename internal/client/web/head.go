package web

import (
	"maps"
	"net/http"
	"slices"
)

// The token leaves in the response's head, so it cannot cover what the handler reads or writes after that. The head of an
// unfinished response therefore asks the session's next reads to be strict. Short responses are held until they are whole, and ask for nothing.

// maxHeldBytes is the longest body that is held.
const maxHeldBytes = 32 << 10

// heldResponse is what a handler has written before the head has left.
type heldResponse struct {
	// header is as it was at the first write, and nil before that. Status is zero if the handler gave none.
	header http.Header
	status int
	body   []byte
}

// progress says whether a handler may still add to its response.
type progress bool

const unfinished, whole progress = false, true

func (w *tokenWriter) begin(status int) {
	if w.held.header == nil {
		w.held.header, w.held.status = w.Header().Clone(), status
	}
}

// mayBeBypassed reports whether the wrapped writer can send its head by itself, as Gin's does inside an adapter. Nothing can then be held.
func (w *tokenWriter) mayBeBypassed() bool {
	_, can := w.ResponseWriter.(interface{ WriteHeaderNow() })
	return can
}

// hold takes some of the body, and reports whether it has. If not, the head has left.
func (w *tokenWriter) hold(p []byte) (held bool, _ error) {
	if w.stamped {
		return false, nil
	}
	w.begin(0)
	if len(w.held.body)+len(p) > maxHeldBytes || w.mayBeBypassed() {
		return false, w.release(unfinished)
	}
	w.held.body = append(w.held.body, p...)
	return true, nil
}

// release stamps the head, and passes on what is held.
func (w *tokenWriter) release(p progress) (err error) {
	if w.stamped {
		return nil
	}
	held, header := w.held, w.Header()
	w.held = heldResponse{}
	if held.header != nil {
		// What has been set since the first write can only be trailers.
		late := maps.Clone(header)
		maps.DeleteFunc(late, func(name string, values []string) bool { return slices.Equal(values, held.header[name]) })
		if held.status != 0 || len(held.body) > 0 { // Otherwise the head has yet to be written.
			defer maps.Copy(header, late)
		}
		clear(header)
		maps.Copy(header, held.header)
	}
	w.stamp(p)
	if held.status != 0 {
		w.sendStatus(held.status)
	}
	if len(held.body) > 0 {
		_, err = w.ResponseWriter.Write(held.body)
	}
	return err
}
