package pgmodel

// Recover starts a primary that has been restored, as at the end of a recovery from the archive: on a new timeline.
// Its history says so only if the recovery had a target.
func (s *Shard) Recover(targeted bool) {
	m := s.Primary
	m.boot()
	left := m.tip().history.Timeline
	s.Promotions++
	if m.promote(); targeted {
		m.tip().history.Targeted = append(m.tip().history.Targeted, left)
	}
}
