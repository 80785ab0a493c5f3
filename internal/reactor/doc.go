// Package reactor runs many sockets and timers on one thread.
//
// Putting a thread to sleep and waking it costs more than thirty hits, and with a goroutine for
// each socket a node does that several times for every packet. A Loop wakes once, and does all that
// is due.
//
// It knows two kinds of socket. Clients' are served first, and usually have loops of their own. Those of peers and members belong to
// tasks. A Task is ordinary blocking code, run as a coroutine, so it can read through TLS and
// decoders that know nothing of all this.
//
// Whatever runs on a loop delays all else on it. It may take a lock, but must not wait for the
// network or for another goroutine: a task calls Leave first.
//
// On systems other than Linux, tasks are goroutines and timers are Go's own.
package reactor
