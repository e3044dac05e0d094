package follow

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// etcd's writes are stopped by a fence: an alarm of the kind CORRUPT. That goes through its log and outlasts restarts,
// and from there on every member refuses puts, deletions, grants and revocations, its own expiries too.
//
//  1. The cluster is told to switch only behind a fence, and with what was read behind it.
//  2. Each attempt has a fence of its own, and lifts no other. etcd takes no writes while any stands.
//  3. A fence is lifted only if the command to switch was never sent behind it, or was refused.
//
// So the two never both take writes, however attempts overlap or end.
//
// etcd 3.5 stops heeding CORRUPT as the first alarm of the kind NOSPACE is raised, or the last one is disarmed.
// So a fence has one of those too, which goes up first and comes down last.

// A fence is raised under a member id that no member has. That is fenceMark, which spells "caI", then a tag of the users that the
// cluster had, and then random bits. The cluster's users go on changing, so only the tag can tell later whether etcd's have.
const (
	fenceMark, tagBits, randomBits = 0x636149, 12, 28
	// untaggedMark, which spells "cair", is the upper half of the fences of v0.5.0 and earlier.
	untaggedMark = 0x63616972
)

// fencePrefix returns the id, without its random bits, of a fence before users of that revision. Enabling authentication takes none.
func fencePrefix(revision uint64, enabled bool) uint64 {
	if revision *= 2; enabled {
		revision++
	}
	return fenceMark<<tagBits | revision%(1<<tagBits)
}

func isTagged(id uint64) bool { return id>>(tagBits+randomBits) == fenceMark }

// A fence is one attempt's.
type fence struct {
	id      uint64
	settled chan struct{} // closed once no request to raise it is in flight
	err     error         // is set before that
}

// raise begins to stop etcd's writes. The end of ctx interrupts no request, or nobody would know whether it may still land.
func raise(ctx context.Context, member *clientv3.Client, id uint64) *fence {
	f := &fence{id: id, settled: make(chan struct{})}
	go func() { // which ends when member is closed
		defer close(f.settled)
		for _, kind := range []pb.AlarmType{pb.AlarmType_NOSPACE, pb.AlarmType_CORRUPT} {
			if f.err = ctx.Err(); f.err == nil {
				_, f.err = pb.NewMaintenanceClient(member.ActiveConnection()).Alarm(context.WithoutCancel(ctx), &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: id, Alarm: kind})
			}
			if f.err != nil {
				return
			}
		}
	}()
	return f
}

func (f *fence) await(ctx context.Context) error {
	select {
	case <-f.settled:
		return f.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (f *fence) isSettled() bool {
	select {
	case <-f.settled:
		return true
	default:
		return false
	}
}

// checkStopped tries a write that would change nothing: no lease has the id 0.
func checkStopped(ctx context.Context, member *clientv3.Client) error {
	switch _, err := member.Revoke(ctx, clientv3.NoLease); {
	case errors.Is(err, rpctypes.ErrCorrupt):
		return nil
	case err == nil || errors.Is(err, rpctypes.ErrLeaseNotFound):
		return finalf("etcd takes writes, since its alarms have been disarmed or it does not heed them")
	default:
		return err
	}
}

// lift takes f down for good. A member that froze may raise it as it thaws, so that has to answer or end first.
func (m *mover) lift(ctx context.Context, f *fence) error {
	settled := f.isSettled()
	for _, kind := range []pb.AlarmType{pb.AlarmType_CORRUPT, pb.AlarmType_NOSPACE} {
		if _, err := m.alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: f.id, Alarm: kind}); err != nil {
			return err
		}
	}
	if settled {
		return nil
	}
	select {
	case <-f.settled:
	case <-time.After(reportInterval):
		m.Logger.Warn("the switch is called off, but the member that was asked to stop etcd's writes may yet do so; waiting until it answers or is stopped")
		if _ = f.await(ctx); !f.isSettled() {
			return errors.New("a member that does not answer may yet raise it, so look at `etcdctl alarm list` once that is back")
		}
	}
	return m.lift(ctx, f)
}

// callOff lifts a fence, and returns the error with which the run ends.
func (m *mover) callOff(ctx context.Context, f *fence, reason error) error {
	if err := m.lift(ctx, f); err != nil {
		return finalf("the switch failed: %v. Its alarm could not be disarmed: %v", reason, err)
	}
	m.raised--
	if fences, err := m.fences(ctx); len(fences) > 0 || err != nil {
		return finalf("the switch failed: %v", reason)
	}
	return finalf("the switch is called off, and etcd takes writes again: %v", reason)
}

// explain adds to a run's error that it leaves etcd stopped, if it does.
func (m *mover) explain(ctx context.Context, failure error) error {
	if failure == nil || m.switched {
		return failure
	}
	const remedy = "since a switch was begun: run it again with --switch, or see docs/operate/migration.md for how to give up"
	switch fences, err := m.fences(ctx); {
	case len(fences) > 0:
		return fmt.Errorf("%w. etcd takes no writes, %s", failure, remedy)
	case err != nil && m.raised > 0:
		return fmt.Errorf("%w. etcd may take no writes, %s", failure, remedy)
	}
	return failure
}

// fences returns the ids of those that stand, even in part, and whether each has its NOSPACE. It fails if etcd has found itself to be corrupt.
func (m *mover) fences(ctx context.Context) (map[uint64]bool, error) {
	list, err := m.alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_GET})
	if err != nil {
		return nil, fmt.Errorf("etcd: %w", err)
	}
	fences := map[uint64]bool{}
	for _, a := range list.Alarms {
		switch {
		case isTagged(a.MemberID), a.MemberID>>32 == untaggedMark:
			fences[a.MemberID] = fences[a.MemberID] || a.Alarm == pb.AlarmType_NOSPACE
		case a.Alarm == pb.AlarmType_CORRUPT:
			return nil, finalf("etcd has an alarm that its member %x is corrupt: mend that first", a.MemberID)
		}
	}
	return fences, nil
}
