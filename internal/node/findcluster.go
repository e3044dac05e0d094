package node

import (
	"context"
	"errors"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/identity"
)

// findCluster returns the head of a bucket that is fit for use, and sets p.identity. It waits for the operator if there
// is no cluster yet, or only a copy of one: a node cannot tell a first start, or a move, from a mistyped --bucket.
func (p *deps) findCluster(ctx context.Context, marks []head.Mark, mayMake bool) (v head.Version, err error) {
	var probed bool
	for found := false; !found; {
		err = p.persist(ctx, func() (err error) {
			probed, err = p.probeBeside(ctx, marks[0].Cluster, func() (err error) {
				v, p.identity, err = p.checkBucket(ctx, marks)
				return err
			})
			return err
		})
		switch {
		case errors.Is(err, identity.ErrCopy):
			err = p.awaitAdoption(ctx, v, marks, err)
		case err == nil && v.Counter == 0 && mayMake:
			err, mayMake = p.makeCluster(ctx), false
		case err == nil && v.Counter == 0:
			err = p.awaitInit(ctx)
		default:
			found = true
		}
		if err != nil {
			return v, err
		}
	}
	p.noteAddress()
	if probed && p.identity != 0 {
		return v, nil
	}
	// These write, so they wait until the bucket is known to be the right one.
	return v, p.persist(ctx, func() (err error) {
		if err = bucket.Probe(ctx, p.bucket); err == nil && p.identity == 0 {
			p.identity, err = identity.Ensure(ctx, p.archive, v.Cluster)
		}
		return err
	})
}

// checkBucket is one attempt to read the head and the identity, and to check them against a disk's marks.
func (p *deps) checkBucket(ctx context.Context, marks []head.Mark) (v head.Version, id uint64, err error) {
	if v, err = p.archive.CheckedHead(ctx, marks...); err != nil || v.Counter == 0 {
		return v, 0, err
	}
	if err = p.archive.CheckLineage(ctx, &v.Head, marks...); err == nil {
		id, err = p.admit(ctx, &v.Head, marks)
	}
	return v, id, err
}

// persist tries until the bucket answers, or says something that will not change.
func (p *deps) persist(ctx context.Context, try func() error) error {
	for delay := 50 * time.Millisecond; ; delay = min(2*delay, 2*time.Second) {
		err := try()
		if head.IsLoss(err) {
			return err
		}
		for _, final := range []error{nil, bucket.ErrNoBucket, bucket.ErrUnsafe, archive.ErrNoCluster, archive.ErrWrongBucket, identity.ErrCopy, codec.ErrCorrupt, codec.ErrUnknownVersion} {
			if errors.Is(err, final) {
				return err
			}
		}
		if delay > time.Second {
			p.logger.Warn("waiting for the bucket", "error", err)
		}
		if wait.Sleep(ctx, delay) != nil {
			return err
		}
	}
}
