package etcdapi

// SignatureChecks returns how many tokens' signatures s has checked.
func (s *Server) SignatureChecks() int64 { return s.tokens.checks.Load() }
