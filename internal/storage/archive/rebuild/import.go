package rebuild

import (
	"fmt"
	"time"

	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// UnknownLeaseTTL is given to the leases of an import that a recovery ends, since only the switch brings their own.
// A lease that ends early takes keys with it, whereas one that ends late can be revoked.
const UnknownLeaseTTL = 24 * time.Hour

// endImport returns the effects of a switch, if state still follows an etcd. After a jump it could repeat no more of etcd's revisions.
func endImport(state *store.State) (effects []byte, _ error) {
	if !state.Source().Importing() {
		return nil, nil
	}
	if err := archive.CheckWhole(state); err != nil {
		return nil, err
	}
	im := &store.Import{Source: state.Source().Cluster, After: state.Revision(), Switch: true, Keys: int64(state.Keys())}
	for _, kv := range archive.AllKeys(state) {
		if kv.Lease != 0 {
			im.Leases = append(im.Leases, store.Lease{ID: kv.Lease, TTL: int64(UnknownLeaseTTL.Seconds())})
		}
	}
	result, body := state.Decide(store.Proposal{Command: store.Command{Kind: store.KindImport, Import: im}, Caller: auth.Node}, state.Stamp())
	if err := result.Err(); err != nil {
		return nil, fmt.Errorf("the import from etcd cannot be ended, so nothing was changed: %w", err)
	}
	return body.Effects, nil
}
