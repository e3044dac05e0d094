// Package follow is `cairn import --follow`. It copies a running etcd into an empty bucket, feeds the nodes that
// start there with each later revision, and at the switch stops etcd's writes and starts the cluster's.
//
// It keeps nothing of its own: the cluster's revision says how far it has come, and the cluster takes
// each revision only once. So it may be killed at any point, and two may run at once.
// See docs/operate/migration.md and journal/715-following-a-live-etcd.md.
package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/bootstrap"
	"github.com/cairn-kv/cairn/internal/storage/etcdsnap"
)

const (
	// reportInterval lies between two lines of progress, and between two looks at etcd's users.
	reportInterval = 2 * time.Second
	// retryInterval is the least time between the starts of two sessions.
	retryInterval = time.Second
)

// Options configure Run.
type Options struct {
	// Etcd says how to reach etcd. The nodes are reached in the same way, at the addresses in the bucket.
	Etcd clientv3.Config
	// NodeUser and NodePassword are tried if the nodes refuse etcd's, which they may have yet to learn.
	NodeUser, NodePassword string
	Archive                *archive.Archive
	// First is the head of the cluster that is made, if the bucket has none.
	First head.Head
	// Switch asks for the switch, as soon as the nodes have caught up and hold the same as etcd.
	Switch bool
	// PauseLimit is how long etcd may be without writes before the switch is called off.
	PauseLimit time.Duration
	Logger     *slog.Logger
}

type mover struct {
	Options
	etcd            *clientv3.Client
	source, cluster uint64 // the ids of etcd and of the new cluster
	feed            *feed
	sawImporting    bool
	compared        bool
	switched        bool
	raised          int      // fences of this run that may still stand
	standing        []uint64 // the fences that were found after the switch

	followingUsers sync.Mutex // so that one change costs one snapshot
	usersSentFor   int64      // the nodes have every change of users from before this revision
}

// Run follows etcd until the switch, whoever makes it, and returns the last revision that the two share.
// If another run makes it, this one stays until etcd has been stopped.
func Run(ctx context.Context, o Options) (revision int64, err error) {
	m := &mover{Options: o}
	if err := Probe(ctx, o.Etcd); err != nil {
		return 0, fmt.Errorf("etcd: %w", err)
	}
	if err := m.retry(ctx, func() (err error) {
		m.etcd, err = dial(ctx, o.Etcd)
		return err
	}); err != nil {
		return 0, fmt.Errorf("etcd: %w", err)
	}
	defer m.etcd.Close()
	defer func() { m.feed.stop() }()
	if err := m.retry(ctx, func() error { return m.begin(ctx) }); err != nil {
		return 0, err
	}
	defer func() { err = m.explain(ctx, err) }()
	err = m.retry(ctx, func() (err error) {
		switch revision, err = m.session(ctx); {
		case lacksUser(err) && o.Etcd.Username == "":
			return finalf("authentication has been enabled: " + giveRoot)
		case lacksUser(err):
			return errors.New("authentication has been enabled") // the next session signs in
		}
		return err
	})
	return revision, err
}

// retry makes attempts until one succeeds, or fails for good.
func (m *mover) retry(ctx context.Context, attempt func() error) error {
	warning := rate.Sometimes{Interval: reportInterval}
	for {
		began := time.Now()
		switch err := attempt(); {
		case err == nil || isFinal(err):
			return err
		case ctx.Err() == nil:
			warning.Do(func() { m.Logger.Warn("waiting", "because", err) })
		}
		if wait.Sleep(ctx, retryInterval-time.Since(began)) != nil || ctx.Err() != nil {
			return errors.New("interrupted: run it again to go on, before etcd compacts what the cluster lacks")
		}
	}
}

// begin finds the cluster in the bucket, or makes it. Only etcd's failures are worth another attempt: the archive makes its own.
func (m *mover) begin(ctx context.Context) error {
	now, err := m.checkEtcd(ctx)
	if err != nil {
		return fmt.Errorf("etcd: %w", err)
	}
	m.source = now.ClusterId
	if err := bootstrap.CheckNoCluster(ctx, m.Archive); errors.Is(err, bootstrap.ErrClusterExists) {
		h, err := m.Archive.ExistingHead(ctx)
		m.cluster = h.Cluster
		return final(err)
	} else if err != nil {
		return final(err)
	}
	// What is written from now on waits in memory, so etcd may compact it while the copy is made.
	m.feed.stop()
	m.feed, m.cluster = m.startFeed(ctx, now.Revision), m.First.Cluster
	return m.withSnapshot(ctx, func(snapshot io.Reader) error {
		return final(etcdsnap.ReadLive(ctx, snapshot, m.source, etcdsnap.ReadOptions{Keys: m.Archive.Options().Keys, Logger: m.Logger}, func(state *store.State, history etcdsnap.History) error {
			h, err := bootstrap.ImportHistory(ctx, m.Archive, m.First, state, history)
			if err == nil {
				m.Logger.Info("copied; start the nodes now", "cluster", fmt.Sprintf("%x", h.Cluster), "revision", h.Tip.Revision)
			}
			return err
		}))
	})
}

// session feeds the cluster through one of its nodes, until the switch or an error.
func (m *mover) session(ctx context.Context) (switchedAt int64, _ error) {
	n, err := m.connect(ctx)
	if err != nil {
		return 0, err
	}
	defer n.close()
	at := n.progress.Load()
	if !at.Source.Importing() {
		return at.Source.SwitchedAt, m.checkSwitched(ctx, n)
	}
	m.sawImporting = true
	if !m.feed.reaches(at.Revision) {
		m.feed.stop()
		m.feed = m.startFeed(ctx, at.Revision)
	}
	tasks, feeding := errgroup.WithContext(ctx)
	tasks.Go(func() error { return m.pump(feeding, n) })
	var overseen error
	tasks.Go(func() error {
		overseen = m.oversee(feeding, n)
		return overseen
	})
	err = tasks.Wait()
	if source := n.progress.Load().Source; !source.Importing() {
		return source.SwitchedAt, m.checkSwitched(ctx, n)
	}
	if isFinal(overseen) { // it tells what became of etcd, if the pump failed during the switch
		return 0, overseen
	}
	return 0, err
}

var errSwitched = errors.New("the cluster has switched")

// pump sends the nodes each revision. While there are none it still asks, to learn of another's switch.
func (m *mover) pump(ctx context.Context, n *nodes) error {
	for at := n.progress.Load(); at.Source.Importing(); at = n.progress.Load() {
		revisions, err := m.nextBatch(ctx, n, at.Revision)
		if err == nil {
			err = n.send(&store.Import{Source: m.source, After: at.Revision, Revisions: revisions})
		} else if compacted, ok := errors.AsType[compaction](err); ok {
			err = m.awaitOtherRun(ctx, n, compacted)
		}
		if err != nil {
			return err
		}
	}
	return errSwitched
}

// nextBatch first sends any change of users, since its revisions may have been written after one lost the right to read them.
func (m *mover) nextBatch(ctx context.Context, n *nodes, after int64) ([]revision, error) {
	batch, err := m.feed.take(ctx, after)
	if len(batch) == 0 || after+int64(len(batch)) <= m.usersSentFor {
		return batch, err
	}
	queued := m.feed.end()
	if err := m.followUsers(ctx, n); err != nil {
		return nil, err
	}
	m.usersSentFor = queued
	return batch, nil
}

// awaitOtherRun watches etcd anew once the cluster has got past a compaction, as it does if another run has those revisions in memory.
func (m *mover) awaitOtherRun(ctx context.Context, n *nodes, compacted compaction) error {
	m.Logger.Info("waiting for any other run to send what has been compacted", "through", int64(compacted))
	had, moved := n.progress.Load().Revision, time.Now()
	for had < int64(compacted) {
		if time.Since(moved) > callTimeout {
			return compacted
		}
		if err := cmp.Or(wait.Sleep(ctx, idleInterval), n.send(new(store.Import))); err != nil {
			return err
		}
		if now := n.progress.Load().Revision; now > had {
			had, moved = now, time.Now()
		}
	}
	m.feed.stop()
	m.feed = m.startFeed(context.WithoutCancel(ctx), had) // which outlasts the session, and which Run stops
	return nil
}

// oversee reports the lag, follows the users, and makes the switch if that is wanted.
func (m *mover) oversee(ctx context.Context, n *nodes) error {
	for {
		lag, err := m.catchUp(ctx, n)
		if err == nil {
			err = m.followUsers(ctx, n)
		}
		switch caughtUp := lag < min(m.PauseLimit/10, reportInterval); {
		case err != nil:
		case !m.Switch || !caughtUp:
			err = wait.Sleep(ctx, reportInterval-lag)
		case !m.compared:
			err = m.compare(ctx, n)
			m.compared = err == nil
		default:
			return m.switchOver(ctx, n)
		}
		if err != nil {
			return err
		}
	}
}

// catchUp reports how long the cluster takes to reach etcd's present revision. It waits no longer than reportInterval.
func (m *mover) catchUp(ctx context.Context, n *nodes) (lag time.Duration, _ error) {
	had := n.progress.Load().Revision
	now, err := present(ctx, m.etcd)
	if err != nil {
		return 0, fmt.Errorf("etcd: %w", err)
	}
	if now.Revision < had {
		return 0, finalf("the cluster is at revision %d, but etcd only at %d, so one of them has been restored. %s", had, now.Revision, startOver)
	}
	waiting, cancel := context.WithTimeout(ctx, reportInterval)
	defer cancel()
	began := time.Now()
	if n.await(waiting, now.Revision) == nil {
		lag = time.Since(began)
		m.Logger.Info("following", "revision", now.Revision, "lag", lag.Round(time.Millisecond))
		return lag, nil
	}
	if had = n.progress.Load().Revision; ctx.Err() == nil {
		m.Logger.Info("catching up", "revision", had, "behind", now.Revision-had)
	}
	return reportInterval, ctx.Err()
}

// followUsers takes another snapshot if etcd's users or roles have changed. Nothing else gives their passwords' hashes.
func (m *mover) followUsers(ctx context.Context, n *nodes) error {
	m.followingUsers.Lock()
	defer m.followingUsers.Unlock()
	if same, err := sameUsers(ctx, m.etcd, n.progress.Load()); same || err != nil {
		return err
	}
	m.Logger.Info("etcd's users or roles have changed")
	before := n.progress.Load()
	err := m.withSnapshot(ctx, func(snapshot io.Reader) error {
		policy, err := etcdsnap.ReadPolicy(ctx, snapshot, etcdsnap.ReadOptions{Keys: m.Archive.Options().Keys, Logger: m.Logger})
		if err != nil {
			return err
		}
		return n.send(&store.Import{Source: m.source, Policy: policy})
	})
	if after := n.progress.Load(); err == nil && after.AuthRevision == before.AuthRevision && after.AuthEnabled == before.AuthEnabled {
		if same, _ := sameUsers(ctx, m.etcd, n.progress.Load()); !same {
			return finalf("the users in etcd's snapshot are older than the cluster's. %s", startOver)
		}
	}
	return err
}
