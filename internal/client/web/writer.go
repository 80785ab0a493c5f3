package web

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"time"
)

// Frameworks ask a writer for its optional methods by type assertion, and some panic if one is missing. So tokenWriter
// has every method of package net/http's own writers. If the wrapped writer lacks one, the call does the same work
// another way, or returns http.ErrNotSupported. Each method that can send the head goes through head.go.

func (w *tokenWriter) WriteHeader(status int) {
	informs := status < http.StatusOK && status != http.StatusSwitchingProtocols
	switch {
	case w.stamped, informs && w.held.header == nil: // After an informational status the handler may still commit.
		w.sendStatus(status)
	case status == http.StatusSwitchingProtocols, w.mayBeBypassed():
		w.begin(status)
		_ = w.release(unfinished) // No body is held.
	default:
		w.begin(status)
	}
}

func (w *tokenWriter) sendStatus(status int) {
	if redirects(status) && w.request.Header.Get(locationHeader) != "" {
		if header := w.Header(); header.Get("Location") != "" {
			header.Set(locationHeader, relative(header.Get("Location"), w.request))
			header.Del("Location")
			header.Set("Cache-Control", "no-store") // other callers could not follow it
		}
	}
	w.ResponseWriter.WriteHeader(w.statusFor(status))
}

func (w *tokenWriter) Write(p []byte) (int, error) {
	if held, err := w.hold(p); err != nil {
		return 0, err
	} else if held {
		return len(p), nil
	}
	return w.ResponseWriter.Write(p)
}

func (w *tokenWriter) WriteString(s string) (int, error) {
	if !w.stamped {
		return w.Write([]byte(s))
	}
	return io.WriteString(w.ResponseWriter, s)
}

// ReadFrom keeps the server's sendfile for what cannot be held.
func (w *tokenWriter) ReadFrom(source io.Reader) (int64, error) {
	var first int64
	if !w.stamped {
		var err error
		first, err = io.Copy(struct{ io.Writer }{w}, io.LimitReader(source, maxHeldBytes+1))
		if err != nil || first <= maxHeldBytes {
			return first, err
		}
	}
	rest, err := io.Copy(w.ResponseWriter, source)
	return first + rest, err
}

func (w *tokenWriter) Flush() { _ = w.FlushError() }

func (w *tokenWriter) FlushError() error {
	if err := w.release(unfinished); err != nil {
		return err
	}
	return w.control().Flush()
}

func (w *tokenWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	if err := w.release(unfinished); err != nil {
		return nil, nil, err
	}
	return w.control().Hijack()
}

func (w *tokenWriter) SetReadDeadline(at time.Time) error  { return w.control().SetReadDeadline(at) }
func (w *tokenWriter) SetWriteDeadline(at time.Time) error { return w.control().SetWriteDeadline(at) }
func (w *tokenWriter) EnableFullDuplex() error             { return w.control().EnableFullDuplex() }

func (w *tokenWriter) Push(target string, options *http.PushOptions) error {
	if pusher, found := find[http.Pusher](w.ResponseWriter); found {
		return pusher.Push(target, options)
	}
	return http.ErrNotSupported
}

func (w *tokenWriter) CloseNotify() <-chan bool {
	if notifier, found := find[interface{ CloseNotify() <-chan bool }](w.ResponseWriter); found {
		return notifier.CloseNotify()
	}
	gone := make(chan bool, 1)
	context.AfterFunc(w.request.Context(), func() { gone <- true })
	return gone
}

// Unwrap reaches what only the wrapped writer has, such as a framework's own methods.
func (w *tokenWriter) Unwrap() http.ResponseWriter {
	if w.held.header != nil {
		_ = w.release(unfinished) // The next write fails too.
	}
	return w.ResponseWriter
}

func (w *tokenWriter) control() *http.ResponseController {
	return http.NewResponseController(w.ResponseWriter)
}

// find unwraps a writer until it has some methods, as http.ResponseController does for those that it knows.
func find[Methods any](w http.ResponseWriter) (_ Methods, found bool) {
	for {
		methods, found := w.(Methods)
		wrapper, wraps := w.(interface{ Unwrap() http.ResponseWriter })
		if found || !wraps {
			return methods, found
		}
		w = wrapper.Unwrap()
	}
}
