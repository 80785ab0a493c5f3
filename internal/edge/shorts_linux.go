package edge

import (
	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/edge/resp"
	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/clock"
)

// shortBytes fits a few dozen GETs of ordinary keys. More reads than fit in fewBytes have enough waits of their own to overlap.
const shortBytes, fewBytes = 1 << 10, 160

// shorts makes one batch of the short inputs that a round of a loop reads from clients that pipeline
// little or not at all, so that they share their waits for memory and a reading of the clock.
type shorts struct {
	held []short
	// inputs has theirs end to end.
	inputs []byte
	keys   [][]byte
	batch  cache.Batch
	// job is run, bound once so that posting it allocates nothing.
	job func()
}

type short struct {
	link       *loopLink
	start, end int
}

// hold keeps a link's input until the end of the round.
func (l *loop) hold(link *loopLink, input []byte) {
	b := &l.shorts
	if b.job == nil {
		b.job = b.run
	}
	if len(b.held) == 0 {
		l.Post(b.job)
	}
	link.held, b.held = true, append(b.held, short{link: link, start: len(b.inputs), end: len(b.inputs) + len(input)})
	b.inputs = append(b.inputs, input...)
}

// catchUp runs the link's held input, which nothing else that happens to it may overtake.
func (l *loopLink) catchUp() {
	if l.held {
		l.loop.Load().shorts.run()
	}
}

func (b *shorts) run() {
	if len(b.held) == 0 {
		return
	}
	b.keys = b.keys[:0]
	for _, one := range b.held {
		s, input := one.link.connection, b.inputs[one.start:one.end]
		if len(b.held) > 1 && len(input) <= fewBytes && s.mayRead && b.takeKeys(input, s.frames != nil) {
			s.sharedBatch = &b.batch
		}
	}
	b.batch.Expect(b.keys)
	now := clock.Now()
	for _, one := range b.held {
		one.link.held = false
		one.link.stepAt(now, b.inputs[one.start:one.end:one.end])
		one.link.connection.sharedBatch = nil
		one.link.mu.Unlock()
	}
	clear(b.held)
	b.held, b.inputs = b.held[:0], b.inputs[:0]
}

// takeKeys adds an input's keys to the batch, if it is all plain reads.
func (b *shorts) takeKeys(input []byte, inFrames bool) bool {
	keys := b.keys
	for len(input) > 0 {
		key, size := resp.ParseGet(input)
		if inFrames {
			var get wire.Get
			size = nextGet(input, &get)
			key = get.Key
		}
		if size == 0 {
			return false
		}
		keys, input = append(keys, key), input[size:]
	}
	b.keys = keys
	return true
}
