package node

import (
	"context"
	"fmt"
	"time"

	"github.com/cairn-kv/cairn/internal/base/admission"
	"github.com/cairn-kv/cairn/internal/base/memory"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/watch"
)

const (
	// measureInterval is how often updateAccounts runs.
	measureInterval = 100 * time.Millisecond
	// These estimate the memory that an open connection, stream and watch take. Much of the first two is
	// goroutines' stacks.
	connectionBytes, streamBytes, watchBytes = 12 << 10, 16 << 10, 512
)

// accounts divide one incarnation's memory. docs/operate/sizing.md says what each account holds.
type accounts struct {
	root                                *memory.Account
	keys, log, uploads, clients         *memory.Account
	requests, watch, readers, transfers *memory.Account
	index, values, tables               *memory.Account
}

// openAccounts divides --memory-bytes among the accounts. Call it after setDefaults, because some accounts
// reserve the limits that setDefaults chose. The reserves are small, so that most of the memory can go to
// whichever account needs it. Each maximum grows with the memory, up to the size beyond which nothing gets
// faster.
func (c *Config) openAccounts() (a accounts, err error) {
	p := &c.Protocol
	fixed := func(bytes int64) memory.Limits { return memory.Limits{Reserve: bytes, Max: bytes, ShareIdle: true} }
	between := func(parts, most int64) memory.Limits { return memory.Limits{Reserve: c.share(parts, most), Max: most} }
	a.root = memory.New("all accounts", memory.LiveBytesMax(c.MemoryBytes))
	for _, row := range []struct {
		account **memory.Account
		name    string
		limits  memory.Limits
	}{
		{&a.keys, "keys", fixed(c.budget.quota.MemoryBytes)},
		{&a.uploads, "uploads", fixed(p.UploadBytes * 3 / 2)}, // half of an update is the old value, which is held twice
		{&a.clients, "clients", memory.Limits{}},
		{&a.requests, "requests", between(32, c.API.Limits[admission.Bytes])},
		{&a.watch, "watch", between(64, c.share(14, 896*mib))},
		{&a.readers, "readers", between(128, c.share(10, 1440*mib))},
		{&a.transfers, "transfers", between(128, c.share(8, 1024*mib))},
		// When memory is short, the caches are asked to give some back in this order.
		{&a.tables, "tables", between(256, c.share(64, 256*mib))},
		{&a.values, "values", between(64, c.MemoryBytes/8)},
		{&a.index, "index", between(64, c.MemoryBytes/8)},
		// The backlog and the recent records are the same records, so one account holds both. Only flags can make
		// it too large. It comes last so that the error can say how much memory is left for it.
		{&a.log, "log", fixed(max(p.BacklogBytes, p.RecentBytes))},
	} {
		*row.account, err = a.root.Child(row.name, row.limits)
		if err != nil {
			return a, fmt.Errorf("--memory-bytes %dMiB is too little for --backlog-bytes or --recent-bytes: %w", c.MemoryBytes/mib, err)
		}
	}
	return a, nil
}

// updateAccounts copies into the accounts the usage of the components that keep their own counts, until
// ctx ends.
func (d *deps) updateAccounts(ctx context.Context, r role, hub *watch.Hub, api *etcdapi.Server) {
	a := &d.accounts
	every(ctx, measureInterval, func() {
		status := r.Status()
		held := api.Usage()
		recent, keys := d.history.MemoryBytes()
		if state := d.history.Current(); state != nil {
			copies := int64(1)
			if status.Restoring {
				copies++ // clients read the old state while the new one is loaded
			}
			keys += copies * (state.MemoryBytes() + state.RequestsBytes())
		}
		a.keys.Set(keys)
		a.log.Set(max(status.BacklogBytes, recent))
		a.clients.Set(held[admission.Connections].Held*connectionBytes + held[admission.Streams].Held*streamBytes + held[admission.Watches].Held*watchBytes)
		hub.Charge(a.watch)
	})
}
