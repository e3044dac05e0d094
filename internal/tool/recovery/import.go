package recovery

import (
	"context"
	"errors"
	"fmt"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/rebuild"
	"github.com/cairn-kv/cairn/internal/tool/authors"
)

// ErrImporting says that what survives is part of a live import, which cannot go on after a recovery.
var ErrImporting = errors.New("in all that survives the cluster still follows an etcd, so nothing was changed")

// checkImport notes whether the history that is kept ends before a live import's switch, and then fails unless that loss is accepted.
func (p *Plan) checkImport(ctx context.Context, o Options) error {
	m := p.backed.Manifest
	if p.loss != nil {
		m = p.survivors.Manifest
	}
	source, err := authors.SourceOf(ctx, p.archive, m)
	if archive.IsDamage(err) {
		return nil // Apply meets it too, and has advice
	}
	at := store.Empty().Provenance()
	at.Source = source
	for _, e := range p.kept.Entries {
		if err == nil && at.Source.Importing() {
			err = at.Apply(e)
		}
	}
	if p.endsImport = at.Source.Importing(); err != nil || !p.endsImport || o.AcceptLoss {
		return err
	}
	return fmt.Errorf("%w. If you still have that etcd or its data, import it again into an empty prefix: see docs/operate/migration.md.\n"+
		"Otherwise give --accept-loss. %s", ErrImporting, p.importText())
}

func (p *Plan) importText() string {
	return fmt.Sprintf("The recovery ends the import at etcd's revision %d, and opens the cluster to writes, so etcd must be stopped. "+
		"Whatever etcd has beyond that is LOST. So are the leases that have no keys, and the others get a time to live of %v.",
		p.kept.Last().Revision, rebuild.UnknownLeaseTTL)
}
