package etcdapi

// SignatureChecks returns how many tokens' signatures s has checked.
func (s *Server) SignatureChecks() int64 { return s.tokens.checks.Load() }

// LeaveResubmits uses up all but n of the places for writes without a user that are submitted again.
// It does not name the constant, so that a higher bound fails the test.
func (s *Server) LeaveResubmits(n int64) { s.resubmitting.Add(4096 - n) }
