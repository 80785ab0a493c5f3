package edge

// bar keeps a connection's commands from being run, because they depend on one that a node cannot honour.
// Clients send them all together, and some never look at the reply to the first.
type bar uint8

const (
	notBarred bar = iota
	// afterCaching follows CLIENT CACHING, and lasts for one command: the client would cache its reply.
	afterCaching
	// inTransaction lasts from MULTI to EXEC or DISCARD.
	inTransaction
)

const (
	noInvalidations = "ERR Freshet sends no invalidations, so a client-side cache would go stale: turn it off"
	noTransactions  = "Freshet has no transactions: use a plain pipeline, or MGET"
)

// refusesBarred fails a command that is barred, and reports whether it did.
func (s *connection) refusesBarred(c *command) bool {
	switch {
	case s.bar == notBarred || c != nil && c.unbarred:
		return false
	case s.bar == inTransaction:
		s.w.Error("ERR " + noTransactions)
	case c != nil && c.name == "client": // as in Redis, CLIENT CACHING outlasts these
		return false
	default:
		s.bar = notBarred
		s.w.Error(noInvalidations)
	}
	return true
}

// multi begins a transaction that is bound to fail, as Redis would. A client that is refused MULTI itself
// may leave the replies behind it unread, and take them for those of its next commands.
func (s *connection) multi(args [][]byte) {
	if s.bar == inTransaction {
		s.w.Error("ERR MULTI calls can not be nested")
		return
	}
	s.bar = inTransaction
	s.ok(args)
}

func (s *connection) exec([][]byte) {
	if s.endTransaction("EXEC") {
		s.w.Error("EXECABORT " + noTransactions)
	}
}

func (s *connection) discard(args [][]byte) {
	if s.endTransaction("DISCARD") {
		s.ok(args)
	}
}

func (s *connection) endTransaction(by string) bool {
	if s.bar != inTransaction {
		s.w.Error("ERR " + by + " without MULTI")
		return false
	}
	s.bar = notBarred
	return true
}
