package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// This file finds out whether encryption keys go with a bucket whose head cannot tell.

// FindKeys stands in for a lost head, which would have named the cluster's keys. It returns those of the
// file's that some object is under, or that an older head has, in the file's order.
// One that the file lacks shows when its objects are read.
func (a *Archive) FindKeys(ctx context.Context, cluster uint64, older head.Manifest) ([]crypt.ID, error) {
	if a.opts.Keys == nil {
		return nil, nil
	}
	objects, err := a.listEncrypted(ctx, cluster)
	if err != nil {
		return nil, err
	}
	found, err := collect(ctx, a, objects, func(ctx context.Context, o bucket.Object) (crypt.ID, error) {
		start, err := a.startOf(ctx, o)
		return firstKey(start), err
	})
	if err != nil {
		return nil, err
	}
	// Early in a change only the nodes' records show the new key.
	records, err := a.CurrentNodes(ctx, cluster)
	first := a.opts.Keys.Wanted()
	if slices.ContainsFunc(records, func(n head.Node) bool { return a.opts.Keys.SignedWhileUsing(n, first) }) {
		found = append(found, first)
	}
	a.opts.Keys.Assume(append(found, older.Encryption...)...)
	return a.opts.Keys.Needed(), err
}

// CheckKeys returns a crypt.Mismatch if the keys do not go with the head or, without one, with any of a few objects.
// It spares a recovery its long wait before it would find that out.
func (a *Archive) CheckKeys(ctx context.Context) (mismatch error) {
	if v, err := a.CurrentHead(ctx); v.Counter != 0 || err != nil && !head.IsLoss(err) {
		return err
	}
	clusters, err := a.Clusters(ctx)
	if err != nil || len(clusters) != 1 {
		return err
	}
	objects, err := a.listEncrypted(ctx, clusters[0])
	if err != nil {
		return err
	}
	slices.SortFunc(objects, func(x, y bucket.Object) int { return cmp.Compare(x.Bytes, y.Bytes) })
	for _, o := range objects[:min(len(objects), formatSamples)] {
		data, _ := a.getWithRetries(ctx, o.Name) // what cannot be read shows nothing
		switch _, err := splitSections(a.opts.Keys, o.Name, 0, data[:min(sectionBytes(data), len(data))]); {
		case err == nil:
			return nil
		case errors.As(err, new(crypt.Mismatch)):
			mismatch = err
		}
	}
	return mismatch
}

// explainWrongKey adds a remedy if the head that names the key has been rolled back. The key may have been destroyed
// since, and no object need it. The result is no head.Loss, since nobody can act on a head that they cannot read.
func (a *Archive) explainWrongKey(ctx context.Context, wrong error) error {
	_, err := New(a.bucket, Options{WithoutData: true, Keys: a.opts.Keys, Sleep: a.opts.Sleep}).CheckedHead(ctx)
	if !errors.Is(err, head.RolledBack) {
		return wrong
	}
	return fmt.Errorf("%w.\nBut %v. If the key has been changed since, put the newest head back. "+
		"Or else move this one out of the prefix, start each node, and run `cairn recover`", wrong, err)
}

// CheckLeftovers keeps an encrypted cluster from being made beside objects that are not encrypted. Nothing would ever delete them.
func (a *Archive) CheckLeftovers(ctx context.Context) error {
	if a.opts.Keys == nil {
		return nil
	}
	clusters, err := a.Clusters(ctx)
	if err != nil {
		return err
	}
	for _, cluster := range clusters {
		objects, err := a.listEncrypted(ctx, cluster)
		if err != nil {
			return err
		}
		for _, o := range objects[:min(len(objects), 1)] { // one run wrote them all
			if start, err := a.startOf(ctx, o); err != nil || !isEncrypted(start) {
				return cmp.Or(err, fmt.Errorf("an interrupted run has left objects that are not encrypted, such as %s: empty the prefix first", o.Name))
			}
		}
	}
	return nil
}

// startOf is firstBytes with retries.
func (a *Archive) startOf(ctx context.Context, o bucket.Object) (start []byte, err error) {
	err = a.Retry(ctx, func() error {
		start, err = a.firstBytes(ctx, o)
		return err
	})
	return start, err
}
