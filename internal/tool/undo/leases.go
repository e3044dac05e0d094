package undo

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/reach"
)

// A key comes back only with the very lease that it had. Otherwise a dead holder's lock would be held by nobody.
// A client may choose a lease's id, and so be granted it again. Only the history tells the two apart.

type leaseFate int

const (
	leaseLasts leaseFate = iota
	leaseEnded
	leaseUnknown // some lease has its id, but the history since the moment is not all there
)

// judgeLeases finds out what has become of the leases of the keys to put back, and leaves out the keys of those that have ended.
func (p *Plan) judgeLeases(ctx context.Context) error {
	p.leases, p.leasesRead = map[int64]leaseFate{}, p.past.Position().Index
	for _, c := range p.changes {
		if _, known := p.leases[c.lease()]; known || c.lease() == 0 {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, CallTimeout)
		lease, err := p.live.TimeToLive(asking, clientv3.LeaseID(c.lease()))
		cancel()
		if err != nil {
			return fmt.Errorf("ask for the lease of %q: %w", c.key, err)
		}
		if p.leases[c.lease()] = leaseLasts; lease.TTL < 0 {
			p.leases[c.lease()] = leaseEnded
		}
	}
	err := p.followLeases(ctx)
	p.changes = slices.DeleteFunc(p.changes, func(c change) bool {
		ended := p.leases[c.lease()] == leaseEnded
		if ended {
			p.leftOut = append(p.leftOut, omission{c.key, fmt.Sprintf("its lease %x has ended", c.lease())})
		}
		return ended
	})
	return err
}

// followLeases reads the history up to the present, for the ends of the leases that seem to last.
func (p *Plan) followLeases(ctx context.Context) error {
	if !slices.Contains(slices.Collect(maps.Values(p.leases)), leaseLasts) {
		return nil
	}
	var unproven error
	switch {
	case p.past.Source().Importing():
		unproven = fmt.Errorf("the ends of etcd's leases are %w", archive.ErrNotRetained)
	case p.source.IsBackup:
		unproven = fmt.Errorf("the present is %w", archive.ErrNotRetained)
	default:
		unproven = reach.Present(ctx, p.source.Archive)
	}
	if unproven != nil && !errors.Is(unproven, archive.ErrNotRetained) {
		return unproven
	}
	v, err := p.source.ExistingHead(ctx)
	if err != nil {
		return err
	}
	if err := p.source.RecordsAfter(archive.WithRestoreRetries(ctx), v.Manifest, p.leasesRead, func(r entry.Record) error {
		ended, err := store.LeasesEndedBy(r.Entry)
		for _, id := range ended {
			if _, wanted := p.leases[id]; wanted {
				p.leases[id] = leaseEnded
			}
		}
		p.leasesRead = r.Index
		return err
	}); archive.IsDamage(err) {
		unproven = err
	} else if err != nil {
		return fmt.Errorf("read the history for leases that have ended: %w", err)
	}
	for id, fate := range p.leases {
		if fate == leaseLasts && unproven != nil {
			p.leases[id] = leaseUnknown
		}
	}
	return nil
}
