package undo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// progressInterval is how often a watch is asked how far it has come. One that is catching up does not answer.
const progressInterval = 200 * time.Millisecond

// deletions follows the keys that a plan creates. A watch tells a key that is still missing from one
// that has been made and deleted again. A guard covers the time from what the watch has shown until the write.
type deletions struct {
	live    *clientv3.Client
	events  clientv3.WatchChan // is nil if the plan creates nothing
	stop    context.CancelFunc
	missing map[string]int64 // the revision at which the plan saw each key to be missing
	again   map[string]bool  // it has been deleted since
	through int64            // the revision up to which that is known
}

func watchDeletions(ctx context.Context, live *clientv3.Client, prefix string, changes []change) *deletions {
	d := &deletions{live: live, missing: map[string]int64{}, again: map[string]bool{}}
	ctx, d.stop = context.WithCancel(ctx)
	var from int64
	for _, c := range changes {
		if c.missingAt != 0 {
			d.missing[string(c.key)], from = c.missingAt, min(cmp.Or(from, c.missingAt), c.missingAt)
		}
	}
	if from != 0 {
		defer time.AfterFunc(CallTimeout, d.stop).Stop()
		d.events = live.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(from), clientv3.WithFilterPut())
	}
	return d
}

// catchUp returns once all deletions through a revision are known.
func (d *deletions) catchUp(ctx context.Context, revision int64) error {
	if d.events == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	ask := time.NewTicker(progressInterval)
	defer ask.Stop()
	err := d.live.RequestProgress(ctx)
	for err == nil {
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case <-ask.C:
			err = d.live.RequestProgress(ctx)
		case r, open := <-d.events:
			if err = r.Err(); err == nil && !open {
				err = errors.New("it has ended")
			}
			for _, e := range r.Events {
				key := string(e.Kv.Key)
				if since, followed := d.missing[key]; followed && e.Kv.ModRevision > since {
					d.again[key] = true
				}
			}
			if err == nil && r.IsProgressNotify() && r.Header.Revision >= revision {
				d.through = r.Header.Revision
				return nil
			}
		}
	}
	return fmt.Errorf("watch for keys that are made and deleted meanwhile: %w", err)
}
