package etcdapi

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// ViewFor returns why the response to r could not be built from the keys at a revision, if at all.
func (s *Server) ViewFor(ctx context.Context, r *pb.TxnRequest, revision int64) error {
	_, err := s.viewFor(ctx, r, s.history.Current(), revision)
	return err
}

// SignatureChecks returns how many tokens' signatures s has checked.
func (s *Server) SignatureChecks() int64 { return s.tokens.checks.Load() }

// SeemBusy has s pack values as if its cluster were busy.
func (s *Server) SeemBusy() {
	s.packer.rate.mu.Lock() // for good, so that the rate is never measured
	s.packer.rate.busy.Store(true)
}
