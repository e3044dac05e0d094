package etcdapi

import (
	"context"
	"crypto/sha256"

	"go.etcd.io/etcd/api/v3/authpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"

	"github.com/cairn-kv/cairn/internal/base/admission"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/kv/auth"
)

// hashCost is the cost of bcrypt (about 60 ms), and rememberedCost that of a sign-in which skips it, in package
// admission's units.
const hashCost, rememberedCost = 20_000, 20

// checkPassword checks a user's password. It skips bcrypt if the password is the one that it last accepted for the
// user, because etcd's Go client authenticates again for each stream that it opens.
//
// A remembered password still waits for a seat, and a check continues even if its client hangs up. Otherwise an
// attacker could test guesses for free, by treating any answer that did not come at once as a wrong one.
func (s *Server) checkPassword(ctx context.Context, u *authpb.User, password string) error {
	seat, err := s.admission.Anonymous().Enter(ctx, admission.Unauthenticated, hashCost)
	if err != nil {
		return err
	}
	defer seat.Leave()
	digest := sha256.Sum256(append(codec.AppendBytes(nil, u.Password), password...))
	if last, _ := s.passwords.Load(string(u.Name)); last == digest {
		// Without the refund, a fleet behind one address would get only one sign-in for each wrong guess from another
		// address.
		seat.Refund(hashCost - rememberedCost)
		return nil
	}
	if bcrypt.CompareHashAndPassword(u.Password, []byte(password)) != nil {
		s.options.ObserveDenial(auth.DeniedPassword)
		return rpctypes.ErrGRPCAuthFailed
	}
	s.passwords.Store(string(u.Name), digest)
	return nil
}
