package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// formatSamples is how many data objects are tried for a sound section, which tells their format.
const formatSamples = 8

// CheckFormat stands in for a lost head, which would have told the cluster's format. It fails unless something shows
// that this build reads that format: a record, a saved log, the newest data object, or one of a data directory's marks.
func (a *Archive) CheckFormat(ctx context.Context, cluster uint64, marks ...head.Mark) error {
	if readable, err := a.checkEnvelopes(ctx, cluster); readable || err != nil {
		return err
	}
	objects, err := a.ListData(ctx, cluster)
	if err != nil || onlyBootstrapObjects(objects) { // of which no head is rebuilt
		return err
	}
	slices.SortFunc(objects, func(x, y DataObject) int {
		return cmp.Or(cmp.Compare(y.Writer, x.Writer), cmp.Compare(x.Bytes, y.Bytes), cmp.Compare(x.Name, y.Name))
	})
	for _, o := range objects[:min(len(objects), formatSamples)] {
		data, err := a.getWithRetries(ctx, o.Name)
		if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return err
		}
		if o.Kind == objname.ChunksPrefix {
			data = data[:max(len(data)-trailerBytes, 0)]
		}
		switch _, err := splitSections(a.opts.Keys, o.Name, 0, data); {
		case errors.As(err, new(crypt.Mismatch)):
			return err
		case errors.Is(err, codec.ErrUnknownVersion):
			return otherBuild(o.Name, err)
		case err == nil && data[0] != earlierVersion:
			return nil
		}
	}
	// Only a mark that was decoded has a counter.
	if slices.ContainsFunc(marks, func(k head.Mark) bool { return k.Cluster == cluster && k.Counter != 0 }) {
		return nil
	}
	return otherBuild(objects[0].Name, fmt.Errorf("%w: the nodes' records are gone too, and the objects do not tell their format. "+
		"If you have a data directory of this cluster, first try to start a node on it", codec.ErrUnknownVersion))
}

// checkEnvelopes goes by the records and saved logs. One that is readable is enough, since a flipped bit can make another seem to have any format.
func (a *Archive) checkEnvelopes(ctx context.Context, cluster uint64) (readable bool, other error) {
	lists, err := collect(ctx, a, []string{objname.Folder(objname.NodesPrefix, cluster), objname.Folder(objname.LogsPrefix, cluster)}, a.List)
	if err != nil {
		return false, err
	}
	for _, o := range slices.Concat(lists...) {
		if !strings.HasPrefix(o.Name, objname.NodesPrefix) && !strings.HasSuffix(o.Name, "/"+savedDescription) {
			continue
		}
		data, err := a.getWithRetries(ctx, o.Name)
		if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return false, err
		}
		if err := head.CheckEnvelope(data); err == nil {
			return true, nil
		} else if other == nil && errors.Is(err, codec.ErrUnknownVersion) {
			other = otherBuild(o.Name, err)
		}
	}
	return false, other
}

func otherBuild(object string, cause error) error {
	return fmt.Errorf("there is no sound head, which only the build that wrote %s can recover: %w", object, cause)
}
