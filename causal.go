package freshet

// Causal returns the same session, with causal reads. Once the session has written or seen any row of a transaction, they reflect all
// of that transaction and the shard's earlier ones. They wait for the shard's changes more often than other reads do.
// The two sessions have one token. It does not say which reads are causal, so call Causal again on a resumed session.
func (s *Session) Causal() *Session {
	if s.client.causal {
		return s
	}
	return s.through(*s.client, true)
}
