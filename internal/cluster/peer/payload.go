package peer

import "sync"

// leastPayload is the size from which it is worth finding out whether several messages have one payload.
const leastPayload = 32 << 10

// payloads counts the queued messages that have each payload, which is known by its address.
type payloads struct {
	mu      sync.Mutex
	holders map[*byte]int
}

// hold counts one more message, and returns what that adds to memory.
func (p *payloads) hold(payload []byte) (bytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.holders == nil {
		p.holders = map[*byte]int{}
	}
	if p.holders[&payload[0]]++; p.holders[&payload[0]] > 1 {
		return 0
	}
	return len(payload)
}

// release undoes a hold, and returns what that frees.
func (p *payloads) release(payload []byte) (bytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.holders[&payload[0]]--; p.holders[&payload[0]] > 0 {
		return 0
	}
	delete(p.holders, &payload[0])
	return len(payload)
}
