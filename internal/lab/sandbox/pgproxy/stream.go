package pgproxy

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// Past these, the server is made to wait, as it would be by a slow reader.
	backlogBatches = 1 << 17
	backlogBytes   = 128 << 20

	// tick is how often a delayed stream looks whether the delay is over, and reassures its reader.
	tick = 20 * time.Millisecond
)

// stream carries one replication connection. A delay imitates a sender that is behind, not a
// dead link, so meanwhile the proxy keeps both ends' timeouts from firing. It only ever repeats
// positions that the other end has already stated.
type stream struct {
	streams *Streams
	session *connection
	hangUp  func()

	toServer   atomic.Pointer[io.Writer] // a Write is atomic, and always holds whole messages
	lastStatus atomic.Pointer[[]byte]    // the body of the reader's last status update
}

// parcel is a batch on its way to the reader.
type parcel struct {
	messages batch
	sent     time.Time
	streamed bool // whether streaming had begun; the queries before it are never delayed
}

func (p parcel) weight() int64 { return min(int64(len(p.messages)), backlogBytes) }

func (s *stream) up(ctx context.Context, to io.Writer, from io.Reader) {
	s.toServer.Store(&to)
	observed(func(messages batch) {
		s.session.request(messages)
		for kind, body := range messages.all() {
			if isReplication(kind, body, statusUpdate) {
				s.lastStatus.Store(new(bytes.Clone(body)))
			}
		}
	})(ctx, to, from)
}

func (s *stream) down(ctx context.Context, to io.Writer, from io.Reader) {
	backlog := make(chan *parcel, backlogBatches)
	room := semaphore.NewWeighted(backlogBytes)
	var delivering sync.WaitGroup
	delivering.Go(func() {
		if s.deliver(ctx, to, backlog, room) != nil {
			s.hangUp()
		}
	})
	defer delivering.Wait()
	defer close(backlog)

	streaming := false
	enqueue := func(messages batch) bool {
		p := &parcel{bytes.Clone(messages), time.Now(), streaming}
		if room.Acquire(ctx, p.weight()) != nil {
			return false
		}
		select {
		case backlog <- p:
			return true
		case <-ctx.Done():
			return false
		}
	}
	for messages := range batches(from) {
		s.session.reply(messages)
		start, end := 0, 0
		for kind, body := range messages.all() {
			end += headerBytes + len(body)
			if kind == 'W' { // CopyBothResponse
				if !enqueue(messages[start:end]) {
					return
				}
				start, streaming = end, true
			} else if isReplication(kind, body, keepalive) && body[len(body)-1] != 0 && s.streams.delay() > 0 {
				s.answerForReader()
			}
		}
		if start < end && !enqueue(messages[start:]) {
			return
		}
	}
}

// answerForReader answers a server that asks for a sign of life, which the reader would hear too late.
func (s *stream) answerForReader() {
	status := make([]byte, statusUpdate.size)
	status[0] = statusUpdate.tag
	if last := s.lastStatus.Load(); last != nil {
		copy(status, (*last)[:len(status)-1]) // all but the request for a reply
	}
	if to := s.toServer.Load(); to != nil {
		_, _ = (*to).Write(copyData(status)) // the pumps notice a broken connection
	}
}

func (s *stream) deliver(ctx context.Context, to io.Writer, backlog <-chan *parcel, room *semaphore.Weighted) error {
	heartbeat := make([]byte, keepalive.size)
	heartbeat[0] = keepalive.tag
	copying := false
	for p := range backlog {
		for p.streamed {
			wait := s.streams.delay() - time.Since(p.sent)
			if wait <= 0 {
				break
			}
			select {
			case <-time.After(min(wait, tick)):
			case <-ctx.Done():
				return ctx.Err()
			}
			if wait > tick && copying {
				if _, err := to.Write(copyData(heartbeat)); err != nil {
					return err
				}
			}
		}
		for kind, body := range p.messages.all() {
			copying = kind == 'W' || copying && (kind == 'd' || kind == 'N')
			if isReplication(kind, body, keepalive) {
				copy(heartbeat, body[:len(body)-1])
			}
		}
		if _, err := to.Write(p.messages); err != nil {
			return err
		}
		room.Release(p.weight())
	}
	return nil
}

// replicationMessage is a fixed-size message inside CopyData. Its last byte asks for a reply.
type replicationMessage struct {
	tag  byte
	size int
}

var (
	keepalive    = replicationMessage{'k', 18}
	statusUpdate = replicationMessage{'r', 34}
)

func isReplication(kind byte, body []byte, m replicationMessage) bool {
	return kind == 'd' && len(body) == m.size && body[0] == m.tag
}

func copyData(body []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{'d'}, uint32(4+len(body))), body...)
}
