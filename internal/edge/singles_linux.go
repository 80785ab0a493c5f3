package edge

import (
	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/resp"
)

// singleBytes fits one GET of an ordinary key.
const singleBytes = 64

// singles makes a batch of the lone requests that one round of a loop reads from clients that do
// not pipeline, so that they share their waits for memory and a reading of the clock.
type singles struct {
	held  []single
	keys  [][]byte
	batch cache.Batch
	// job is run, bound once so that posting it allocates nothing.
	job func()
}

type single struct {
	link  *loopLink
	size  int
	input [singleBytes]byte
}

// hold keeps a link's input until the end of the round.
func (l *loop) hold(link *loopLink, input []byte) {
	b := &l.singles
	if b.job == nil {
		b.job = b.run
	}
	if len(b.held) == 0 {
		l.Post(b.job)
	}
	link.held, b.held = true, append(b.held, single{link: link, size: len(input)})
	copy(b.held[len(b.held)-1].input[:], input)
}

// catchUp runs the link's held input, which nothing else that happens to it may overtake.
func (l *loopLink) catchUp() {
	if l.held {
		l.loop.Load().singles.run()
	}
}

func (b *singles) run() {
	if len(b.held) == 0 {
		return
	}
	b.keys = b.keys[:0]
	for i := range b.held {
		one := &b.held[i]
		if key, size := resp.ParseGet(one.input[:one.size]); size == one.size && one.link.session.right > mayGreet {
			b.keys, one.link.session.sharedBatch = append(b.keys, key), &b.batch
		}
	}
	b.batch.Expect(b.keys)
	now := clock.Now()
	for i := range b.held {
		one := &b.held[i]
		one.link.held = false
		one.link.stepAt(now, one.input[:one.size])
		one.link.session.sharedBatch = nil
	}
	clear(b.held)
	b.held = b.held[:0]
}
