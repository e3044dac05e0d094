package follow

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/time/rate"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
)

// A fence does not stop changes to etcd's users, so this file looks for what is left behind after the switch.

// checkSwitched fails unless etcd is still stopped, and has nothing that the cluster lacks. Or a script would move clients that lose writes by it.
func (m *mover) checkSwitched(ctx context.Context, n *nodes) (err error) {
	m.switched = true
	at := n.progress.Load()
	if m.Switch || !m.sawImporting {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*callTimeout)
		defer cancel()
		_ = m.retry(ctx, func() error {
			err = m.checkLeftBehind(ctx, at)
			return err
		})
	}
	if err == nil && !m.Switch { // a script waits for the run that makes the switch, and only then stops etcd
		err = m.outlastEtcd(ctx, at)
	}
	switch {
	case isFinal(err):
		return finalf("the cluster switched at revision %d, but %v", at.Source.SwitchedAt, err)
	case err != nil:
		return finalf("the cluster switched at revision %d, and takes writes. But etcd does not show that it has not changed since: %v", at.Source.SwitchedAt, err)
	}
	return nil
}

func (m *mover) checkLeftBehind(ctx context.Context, at *etcdapi.ImportProgress) error {
	member, err := m.dialLeader(ctx, dial)
	if err != nil {
		return err
	}
	defer member.Close()
	if err := checkStopped(ctx, member); err != nil {
		return fmt.Errorf("%w: the two may be separate stores now", err)
	}
	return m.checkUnchanged(ctx, member, at)
}

// checkUnchanged believes only etcd's answers, since a proxy of the cluster's may have taken its address.
func (m *mover) checkUnchanged(ctx context.Context, etcd *clientv3.Client, at *etcdapi.ImportProgress) error {
	ctx, cancel := forCall(ctx, callTimeout)
	defer cancel()
	now, err := present(ctx, etcd)
	if err != nil {
		return err
	}
	if now.ClusterId == m.source && now.Revision != at.Source.SwitchedAt {
		return finalf("etcd has gone on to revision %d: the two are separate stores now", now.Revision)
	}
	users, err := authStatus(ctx, etcd)
	if err != nil {
		return err
	}
	if now.ClusterId != m.source || users.Header.ClusterId != m.source {
		return errors.New("another cluster has answered for etcd")
	}
	if m.standing == nil {
		fences, err := m.fences(ctx)
		if err != nil {
			return err
		}
		m.standing = slices.Collect(maps.Keys(fences))
	}
	changed := users.AuthRevision > at.AuthRevision || users.AuthRevision == at.AuthRevision && users.Enabled && !at.AuthEnabled
	if len(m.standing) > 0 && !slices.ContainsFunc(m.standing, func(id uint64) bool {
		return !isTagged(id) || id>>randomBits == fencePrefix(users.AuthRevision, users.Enabled)
	}) {
		changed = true
	}
	if changed {
		return finalf("etcd's users or roles have changed since they were copied. The cluster takes writes: make that change there too, and then stop etcd and move its clients")
	}
	return nil
}

// outlastEtcd returns once none of etcd's members answers. It fails as soon as etcd has a change that the cluster lacks.
func (m *mover) outlastEtcd(ctx context.Context, at *etcdapi.ImportProgress) error {
	warning := rate.Sometimes{Interval: callTimeout}
	for {
		switch err := m.checkUnchanged(ctx, m.etcd, at); {
		case errors.As(err, new(finalError)):
			return err
		case err != nil:
			member, err := m.dialLeader(ctx, dial)
			if err == nil {
				member.Close()
			} else if errors.Is(err, errNoMember) && ctx.Err() == nil {
				return nil
			}
		}
		warning.Do(func() {
			m.Logger.Warn("the cluster has switched, and etcd still answers with old data: stop it now", "revision", at.Source.SwitchedAt)
		})
		if wait.Sleep(ctx, retryInterval) != nil {
			return errors.New("interrupted before etcd was stopped")
		}
	}
}
