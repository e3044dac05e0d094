package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
)

// leasesInFlight is enough to keep etcd's leader busy: it tells of only one lease in a call.
const leasesInFlight = 128

// switchOver stops etcd's writes and starts the cluster's. If it leaves that in doubt, its error is not final.
func (m *mover) switchOver(ctx context.Context, n *nodes) error {
	fences, err := m.fences(ctx)
	if err != nil {
		return err
	}
	for id, whole := range fences {
		if !whole { // another fence would take the force out of it
			return finalf("etcd's alarm CORRUPT of member %x lacks its NOSPACE. If no other switch is running, run `etcdctl alarm disarm` first", id)
		}
	}
	member, err := m.dialLeader(ctx, dialPatiently)
	if err != nil {
		return fmt.Errorf("etcd: %w", err)
	}
	defer member.Close()

	began := time.Now()
	m.Logger.Info("stopping etcd's writes")
	paused, cancel := context.WithTimeoutCause(ctx, m.PauseLimit, fmt.Errorf("it took longer than --pause-limit, %v", m.PauseLimit))
	defer cancel()
	var last *store.Import
	m.raised++
	users := n.progress.Load()
	fence := raise(paused, member, fencePrefix(users.AuthRevision, users.AuthEnabled)<<randomBits|rand.Uint64N(1<<randomBits))
	if err = fence.await(paused); err == nil {
		last, err = m.readLast(paused, member, n, users)
	}
	if err = cmp.Or(context.Cause(paused), err); err != nil {
		return m.callOff(ctx, fence, err)
	}
	err = n.send(last)
	if _, refused := errors.AsType[finalError](err); refused {
		return m.callOff(ctx, fence, err)
	}
	if err != nil {
		return fmt.Errorf("etcd takes no writes, and the cluster may have switched: %w", err)
	}
	m.Logger.Info("switched", "revision", last.After, "keys", last.Keys, "leases", len(last.Leases), "pause", time.Since(began).Round(time.Millisecond))
	return errSwitched
}

// readLast returns the command to switch, once the cluster has all of etcd's revisions. The member has applied the fence, which names those users.
func (m *mover) readLast(ctx context.Context, member *clientv3.Client, n *nodes, users *etcdapi.ImportProgress) (*store.Import, error) {
	last := &store.Import{Source: m.source, Switch: true}
	reads, ctx := errgroup.WithContext(ctx)
	reads.Go(func() error { return checkStopped(ctx, member) })
	reads.Go(func() error {
		all, err := member.Get(ctx, everyKey, clientv3.WithRange(everyKey), clientv3.WithCountOnly())
		if err != nil {
			return err
		}
		last.After, last.Keys = all.Header.Revision, all.Count
		return n.await(ctx, last.After)
	})
	reads.Go(func() (err error) {
		last.Leases, err = readLeases(ctx, member)
		return err
	})
	reads.Go(func() error {
		if same, err := sameUsers(ctx, member, users); !same {
			return cmp.Or(err, errors.New("etcd's users or roles have just changed"))
		}
		return nil
	})
	return last, reads.Wait()
}

func readLeases(ctx context.Context, member *clientv3.Client) ([]store.Lease, error) {
	list, err := member.Leases(ctx)
	if err != nil {
		return nil, err
	}
	leases := make([]store.Lease, len(list.Leases))
	reads, ctx := errgroup.WithContext(ctx)
	for first := range leasesInFlight {
		reads.Go(func() error {
			for i := first; i < len(leases); i += leasesInFlight {
				l, err := member.TimeToLive(ctx, list.Leases[i].ID)
				if err != nil {
					return err
				} else if l.GrantedTTL == 0 {
					return fmt.Errorf("etcd has ended lease %x in spite of the alarm", l.ID)
				}
				leases[i] = store.Lease{ID: int64(l.ID), TTL: l.GrantedTTL}
			}
			return nil
		})
	}
	return leases, reads.Wait()
}
