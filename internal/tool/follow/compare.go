package follow

import (
	"context"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"
)

const (
	// pageKeys make a few megabytes, if they are Kubernetes' objects.
	pageKeys = 512
	// pagesInFlight bounds the load on etcd, which is still serving.
	pagesInFlight = 2
	// pageTimeout allows for a node that must read each value of a page from the bucket.
	pageTimeout = time.Minute
	// everyKey starts a range at the first key, or ends it after the last.
	everyKey = "\x00"
)

// compare checks that both hold the same at the cluster's revision, in every field of every key. The
// leader checks each later revision against the one before, so the switch need not wait for another pass.
//
// The cluster's pages set the bounds of etcd's. Asked for a page of an open range, etcd would count all the rest.
func (m *mover) compare(ctx context.Context, n *nodes) error {
	revision, keys, limit := n.progress.Load().Revision, 0, int64(pageKeys)
	page := func(ctx context.Context, c *clientv3.Client, from, end string, more ...clientv3.OpOption) (*clientv3.GetResponse, error) {
		ctx, cancel := forCall(ctx, pageTimeout)
		defer cancel()
		return c.Get(ctx, from, append(more, clientv3.WithRange(end), clientv3.WithRev(revision))...)
	}
	report := rate.Sometimes{Interval: reportInterval}
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(pagesInFlight)
	for next, more := everyKey, true; more; {
		ours, err := page(ctx, n.client, next, everyKey, clientv3.WithLimit(limit), clientv3.WithSerializable())
		if codeOf(err) == codes.ResourceExhausted && limit > 1 {
			limit /= 2
			continue
		} else if err != nil {
			checks.Go(func() error { return fmt.Errorf("the nodes: %w", err) })
			break
		}
		from, end := next, everyKey
		if more = ours.More; more {
			end = string(ours.Kvs[len(ours.Kvs)-1].Key) + "\x00"
		}
		checks.Go(func() error {
			theirs, err := page(ctx, m.etcd, from, end, clientv3.WithLimit(int64(len(ours.Kvs)+1)))
			if err != nil {
				return fmt.Errorf("etcd: %w", err)
			}
			if key := firstDifference(ours.Kvs, theirs.Kvs); key != nil {
				return finalf("etcd and the cluster differ at key %q, at revision %d. %s", key, revision, startOver)
			}
			return nil
		})
		next, keys = end, keys+len(ours.Kvs)
		report.Do(func() { m.Logger.Info("comparing", "keys", keys, "left", ours.Count-int64(len(ours.Kvs))) })
	}
	if err := checks.Wait(); err != nil {
		return err
	}
	m.Logger.Info("both hold the same", "keys", keys, "revision", revision)
	return nil
}

// firstDifference returns the first key that the two do not have alike, or nil.
func firstDifference(a, b []*mvccpb.KeyValue) []byte {
	if len(a) < len(b) {
		a, b = b, a
	}
	for i, kv := range a {
		if i == len(b) {
			return kv.Key
		} else if !proto.Equal(kv, b[i]) {
			return []byte(min(string(kv.Key), string(b[i].Key)))
		}
	}
	return nil
}
