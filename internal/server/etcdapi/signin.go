package etcdapi

import (
	"context"
	"crypto/sha256"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/kv/auth"
)

// wrongPasswordPause is how long a connection waits before its next try at the same
// user's password. It keeps one that guesses to about a fifth of a core.
const wrongPasswordPause = 250 * time.Millisecond

// abandonedWait is how long a try stays in line once its client has hung up.
const abandonedWait = 2 * time.Second

// checkPassword has the tries at one user's password take turns: first among those of
// a connection, then among those of an address. So whoever guesses waits behind their
// own guesses, and holds up another's sign-in by one check for each connection.
func (s *Server) checkPassword(ctx context.Context, u *auth.User, password string) error {
	name, client := u.Name, s.Client(ctx)
	unlockConnection, err := s.signIns.lock(ctx, signIn{name, client.Address, client.Connection, true})
	if err != nil {
		return err
	}
	unlockAddress, err := s.signIns.lock(ctx, signIn{user: name, address: client.Address})
	if err == nil {
		err = s.comparePassword(ctx, client.Account, u, password)
		unlockAddress()
	}
	if err != nil {
		time.AfterFunc(wrongPasswordPause, unlockConnection)
		return err
	}
	unlockConnection()
	return nil
}

// comparePassword runs bcrypt only if the password is not the one that it last let
// through: etcd's Go client signs in again for each stream that it opens. It goes on
// if its client hangs up, or a slow answer would be a wrong guess for free. But it does
// not wait for long then, or a burst of guesses would hold up others for minutes.
func (s *Server) comparePassword(ctx context.Context, account *quota.Account, u *auth.User, password string) error {
	digest := sha256.Sum256(append(codec.AppendBytes(nil, u.Password), password...))
	if last, _ := s.passwords.Load(u.Name); last == digest {
		return nil
	}
	waiting, leave := context.WithCancel(s.running)
	defer leave()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(abandonedWait, leave) })()
	return account.Do(waiting, quota.Hashing, 1, func() error {
		if last, _ := s.passwords.Load(u.Name); last == digest { // another address has been first
			return nil
		}
		if bcrypt.CompareHashAndPassword(auth.Hash(u.Password), []byte(password)) != nil {
			s.options.ObserveDenial(auth.DeniedPassword)
			return rpctypes.ErrGRPCAuthFailed
		}
		s.passwords.Store(u.Name, digest)
		return nil
	})
}

// A signIn names those who take turns. The gateway's calls from one address count as one connection.
type signIn struct {
	user, address string
	connection    any
	byConnection  bool
}

// signInLocks has a lock for each signIn that is under way.
type signInLocks struct {
	mu    sync.Mutex // guards locks, and their users
	locks map[signIn]*signInLock
}

type signInLock struct {
	held  chan struct{}
	users int // that hold it or wait for it
}

func (all *signInLocks) lock(ctx context.Context, key signIn) (unlock func(), _ error) {
	all.mu.Lock()
	l := all.locks[key]
	if l == nil {
		l = &signInLock{held: make(chan struct{}, 1)}
		all.locks[key] = l
	}
	l.users++
	all.mu.Unlock()
	leave := func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		if l.users--; l.users == 0 {
			delete(all.locks, key)
		}
	}
	select {
	case l.held <- struct{}{}:
		return func() { <-l.held; leave() }, nil
	case <-ctx.Done():
		leave()
		return nil, ctx.Err()
	}
}
