package node

import (
	"cmp"
	"context"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/server/admin"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/frontend"
	"github.com/cairn-kv/cairn/internal/storage/archive/revisions"
	"github.com/cairn-kv/cairn/internal/watch"
)

// newAPI makes the hub of the watches, and the server for clients.
func (p *deps) newAPI(r role) *etcdapi.Server {
	p.Watch.Logger = p.logger
	p.served.Store(p.history)
	p.hub = watch.NewHub(p.history, p.Watch)
	p.API.Scratch = p.scratch()
	p.API.FileRevision = func(ctx context.Context, highest int64, readOnly bool) int64 {
		return revisions.FileRevision(ctx, p.archive, highest, readOnly)
	}
	p.API.ObserveRead, p.API.ObserveDenial = p.admin.ObserveRead, p.admin.ObserveDenial
	if m, steps := r.(*member); steps {
		p.API.Stuck, p.API.ObserveWrite, p.API.MeterOf = m.stuck, p.admin.ObserveWrite, (*calls)(m).meterOf
	}
	p.API.Trouble, p.API.Survey = p.trouble, p.admin.Survey
	p.API.LacksBucket = p.reach.lost.Load
	api := etcdapi.New(r, p.history, p.hub, p.API)
	api.Handle("GET /metrics", frontend.WithoutStrangers(p.admin.ClientMetrics))
	return api
}

// showInAdmin gives the status page and the metrics their sources.
func (p *deps) showInAdmin(r role, api *etcdapi.Server) {
	var bucketLacks, checkpointLack func() error
	var checkpointBytes func() (int64, int64)
	if m, steps := r.(*member); steps {
		bucketLacks = func() error { return cmp.Or(m.bucketLacks(), m.archive.SpillDamage()) }
		checkpointLack = m.checkpointLack
		checkpointBytes = func() (int64, int64) { return m.checkpoint.DiskBytes(), m.checkpoint.HeldBytes() }
	}
	first := r.Status().Head
	p.admin.Show(&admin.Sources{
		Status: r.Status, Limits: r.limits, State: p.history.Current, Values: p.history.ValueStats, Watches: p.hub.Stats, Usage: api.Usage, Queue: api.QueueStats,
		Records: func(ctx context.Context) ([]head.Node, error) {
			return p.archive.ReadNodes(ctx, r.Cluster().ID)
		},
		Calls:            api.Counts,
		Tenants:          api.LimitStats,
		Top:              api.OpenTop,
		ClientIPs:        p.clientIPs,
		History:          p.history.Memory,
		Checkpoint:       checkpointBytes,
		CheckpointLack:   checkpointLack,
		EarlierTakeovers: first.Takeovers(),
		CatchingUp:       func() bool { return r.Cluster().CatchingUp },
		Stuck:            p.API.Stuck,
		Stranded:         func() bool { return stranded(r) },
		BucketLacks:      bucketLacks,
	})
}
