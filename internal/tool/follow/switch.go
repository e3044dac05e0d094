package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/cairn-kv/cairn/internal/kv/store"
)

// etcd's writes are stopped by a fence: an alarm of the kind CORRUPT. That goes through its log and outlasts restarts,
// and from there on every member refuses puts, deletions, grants and revocations, its own expiries too. NOSPACE lets deletions through.
//
//  1. The cluster is told to switch only behind a fence, and with what was read behind it.
//  2. Each attempt has a fence of its own, and lifts no other. etcd takes no writes while any stands.
//  3. A fence is lifted only if the command to switch was never sent behind it, or was refused.
//
// So the two never both take writes, however attempts overlap or end.

// fenceMark is the upper half of the member id under which a fence is raised. It spells "cair".
const fenceMark = 0x63616972

// leasesInFlight is enough to keep etcd's leader busy: it tells of only one lease in a call.
const leasesInFlight = 128

// switchOver stops etcd's writes and starts the cluster's. If it leaves that in doubt, its error is not final.
func (m *mover) switchOver(ctx context.Context, n *nodes) error {
	if _, err := m.fences(ctx); err != nil {
		return err
	}
	member, err := m.dialLeader(ctx)
	if err != nil {
		return fmt.Errorf("etcd: %w", err)
	}
	defer member.Close()

	fence, began := fenceMark<<32|uint64(rand.Uint32()), time.Now()
	m.Logger.Info("stopping etcd's writes")
	paused, cancel := context.WithTimeoutCause(ctx, m.PauseLimit, fmt.Errorf("it took longer than --pause-limit, %v", m.PauseLimit))
	defer cancel()
	var last *store.Import
	m.raised++
	if err = raise(ctx, member, fence); err == nil {
		last, err = m.readLast(paused, member, n)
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

// raise is not interrupted, or the fence might go up after it has been lifted.
func raise(ctx context.Context, member *clientv3.Client, fence uint64) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), callTimeout)
	defer cancel()
	_, err := pb.NewMaintenanceClient(member.ActiveConnection()).Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: fence, Alarm: pb.AlarmType_CORRUPT})
	return err
}

// readLast returns the command to switch, once the cluster has all of etcd's revisions. The member has applied the fence.
func (m *mover) readLast(ctx context.Context, member *clientv3.Client, n *nodes) (*store.Import, error) {
	last := &store.Import{Source: m.source, Switch: true}
	reads, ctx := errgroup.WithContext(ctx)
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
		if same, err := sameUsers(ctx, member, n); !same {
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

// callOff lifts a fence, and returns the error with which the run ends.
func (m *mover) callOff(ctx context.Context, fence uint64, reason error) error {
	if _, err := m.alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: fence, Alarm: pb.AlarmType_CORRUPT}); err != nil {
		return finalf("the switch failed: %v. Its alarm could not be disarmed: %v", reason, err)
	}
	m.raised--
	if fences, err := m.fences(ctx); fences > 0 || err != nil {
		return finalf("the switch failed: %v", reason)
	}
	return finalf("the switch is called off, and etcd takes writes again: %v", reason)
}

// explain adds to a run's error that it leaves etcd stopped, if it does.
func (m *mover) explain(ctx context.Context, failure error) error {
	if failure == nil {
		return nil
	}
	const remedy = "since a switch was begun: run it again with --switch, or see docs/operate/live-import.md for how to give up"
	switch fences, err := m.fences(ctx); {
	case fences > 0:
		return fmt.Errorf("%w. etcd takes no writes, %s", failure, remedy)
	case err != nil && m.raised > 0:
		return fmt.Errorf("%w. etcd may take no writes, %s", failure, remedy)
	}
	return failure
}

// fences counts those that stand. It fails if etcd has found itself to be corrupt.
func (m *mover) fences(ctx context.Context) (count int, _ error) {
	list, err := m.alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_GET})
	if err != nil {
		return 0, fmt.Errorf("etcd: %w", err)
	}
	for _, a := range list.Alarms {
		switch {
		case a.Alarm != pb.AlarmType_CORRUPT:
		case a.MemberID>>32 != fenceMark:
			return 0, finalf("etcd has an alarm that its member %x is corrupt: mend that first", a.MemberID)
		default:
			count++
		}
	}
	return count, nil
}

// checkSwitched fails if etcd has gone on from a switch that was over before this run began. Or a script would move clients that lose writes by it.
func (m *mover) checkSwitched(ctx context.Context, switchedAt int64) error {
	if m.sawImporting {
		return nil
	}
	fences, err := m.fences(ctx)
	if err != nil {
		return err
	}
	now, err := present(ctx, m.etcd)
	if err == nil && (fences == 0 || now.Revision != switchedAt) {
		return finalf("the cluster switched at revision %d, but etcd's alarm has been disarmed since, and it is at revision %d: the two are separate stores now", switchedAt, now.Revision)
	}
	return err
}
