package node

import (
	"context"
	"errors"
	"net"
	"path/filepath"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/server/admin"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/history"
	"github.com/cairn-kv/cairn/internal/storage/values"
	"github.com/cairn-kv/cairn/internal/storage/wal"
	"github.com/cairn-kv/cairn/internal/watch"
)

const (
	// drainTimeout is how long a stopping node lets its clients' calls finish.
	drainTimeout = 5 * time.Second
	// leaveTimeout is how long it then tries to leave the cluster cleanly. Together the two are less than the
	// 40 s that the files in deploy/ allow a node to stop.
	leaveTimeout = 20 * time.Second
)

// A role is how a node gets its history: as a member of the cluster, or as a readOnlyNode.
type role interface {
	etcdapi.Backend
	Status() protocol.Status
	limits() admin.Limits
	// run does the role's work until ctx ends.
	run(ctx context.Context)
	// leave returns once the cluster no longer depends on this node. It needs run to be running.
	leave(ctx context.Context) error
}

// deps holds the components of one incarnation that both roles use.
type deps struct {
	Config
	accounts accounts
	node     *Node
	admin    *admin.Server
	bucket   bucket.Bucket
	archive  *archive.Archive
	spill    *archive.Spill // nil on a read-only node
	history  *history.History
	end      context.CancelCauseFunc // ends the incarnation
	// broadcastDamage tells the other nodes of a damaged object. It is nil on a read-only node.
	broadcastDamage func(object string)
}

// These are the causes with which an incarnation's context ends when it must stop at once.
var (
	errSuperseded = errors.New("superseded by a recovery")
	errKilled     = errors.New("killed")
)

// runOnce runs one incarnation of the node, and closes its listeners. An incarnation shares
// nothing with the next but the disk, the bucket and the HTTP port.
func (n *Node) runOnce(ctx context.Context, l listeners) (err error) {
	defer l.close()
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	d := n.newDeps(end)
	d.accounts, err = d.openAccounts()
	if err != nil {
		return err
	}
	var r role
	if d.ReadOnly {
		r, err = d.openReadOnly(ctx)
	} else {
		r, err = d.join(ctx, l.peers)
	}
	if err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	return d.serve(ctx, r, l.clients)
}

func (n *Node) newDeps(end context.CancelCauseFunc) *deps {
	return &deps{Config: n.config, node: n, admin: n.admin, bucket: n.admin.Meter(n.config.Bucket), end: end}
}

// openHistory opens the archive, the cache of values and the history. The caller must have locked the data
// directory, because opening the archive empties its cache on the disk.
func (d *deps) openHistory() {
	options := archive.Options{Transfers: d.accounts.transfers, Tables: d.accounts.tables, Spill: d.spill, Logger: d.Logger, Damaged: d.reportDamage}
	cache := values.Options{Memory: d.accounts.values, Logger: d.Logger}
	if d.DataDir != "" {
		options.CacheDir, options.CacheBytes = filepath.Join(d.DataDir, "cache"), d.CacheBytes
		cache.Dir = filepath.Join(d.DataDir, "values")
		cache.DiskFreeBytes = func() (int64, error) { return wal.OS.FreeBytes(d.DataDir) }
	}
	local := values.Open(cache)
	if d.DataDir != "" {
		options.DiskFreeBytes = local.SpareBytes
	}
	d.archive = archive.New(d.bucket, options)
	// History and the log hold the same records, so one limit does for both.
	d.history = history.New(d.archive, history.Options{
		RecentBytes: d.Protocol.RecentBytes, Index: d.accounts.index, Readers: d.accounts.readers,
		Values: local, Logger: d.Logger,
	})
	d.node.history.Store(d.history)
}

func (d *deps) reportDamage(object string) {
	d.admin.ObserveBucketDamage()
	if d.broadcastDamage != nil {
		d.broadcastDamage(object)
	}
}

// serve runs the role and serves clients until ctx ends or the listener fails.
func (d *deps) serve(ctx context.Context, r role, clients net.Listener) error {
	hub := watch.NewHub(d.history, d.Watch)
	api := d.newAPI(r, hub)

	// These goroutines outlive ctx, because the node must keep working while it stops cleanly.
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stop()
	for _, run := range []func(context.Context){r.run, d.history.Run, hub.Run, d.logRestoreWarning} {
		tasks.Go(func() { run(running) })
	}
	tasks.Go(func() { d.logQuotaWarnings(running, r) })
	tasks.Go(func() { d.updateAccounts(running, r, hub, api) })
	served := make(chan error, 1)
	awaited := func() bool {
		status := r.Status()
		return ctx.Err() == nil && !d.ReadOnly && d.returnsAlone(&status.Head)
	}
	tasks.Go(func() { served <- api.Serve(readyListener{clients, r, d.history, awaited}) })
	d.node.role.Store(&r)
	d.Logger.Info("listening", "clients", clients.Addr(), "http", d.admin.Addr())

	var failure error
	select {
	case failure = <-served:
	case <-ctx.Done():
	}
	d.node.role.Store(nil)
	if cause := context.Cause(ctx); errors.Is(cause, errSuperseded) || errors.Is(cause, errKilled) {
		api.Stop(ctx) // ctx has ended, so no call is given time to finish
		return cause
	}
	return errors.Join(failure, d.stopCleanly(running, r, api))
}

// newAPI builds the server for clients, and lets the HTTP port describe this incarnation.
func (d *deps) newAPI(r role, hub *watch.Hub) *etcdapi.Server {
	d.API.ScratchDir = d.DataDir
	d.API.ObserveRead, d.API.ObserveDenial = d.admin.ObserveRead, d.admin.ObserveDenial
	d.API.Memory = d.accounts.requests
	api := etcdapi.New(r, d.history, hub, d.API)
	d.admin.Show(&admin.Sources{
		Status: r.Status, Limits: r.limits, State: d.history.Current, Values: d.history.ValueStats, Watches: hub.Stats, Admission: api.Admission(),
		Memory: d.accounts.root.Usage,
		Records: func(ctx context.Context, known []string) ([]head.Node, error) {
			return d.archive.ReadNodes(ctx, r.Cluster().ID, known)
		},
		ReadHead: func(ctx context.Context) error {
			_, err := d.archive.CurrentHead(ctx)
			return err
		},
		Stranded: func() bool { return stranded(r) },
	})
	return api
}

// stopCleanly lets the clients' calls finish, and then leaves the cluster.
func (d *deps) stopCleanly(ctx context.Context, r role, api *etcdapi.Server) error {
	d.Logger.Info("stopping")
	draining, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	api.Stop(draining)
	leaving, cancel := context.WithTimeout(ctx, leaveTimeout)
	defer cancel()
	return r.leave(leaving)
}

// every calls f at each interval until ctx ends.
func every(ctx context.Context, interval time.Duration, f func()) {
	for wait.Sleep(ctx, interval) == nil {
		f()
	}
}

// stranded reports whether the cluster is going on without this node, or the node has had no leader for
// leaderlessAfter.
func stranded(r role) bool {
	select {
	case <-r.Leaderless():
		return true
	default:
		return r.Cluster().LeftBehind
	}
}
