package node

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/stores"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// After a crash nobody is left to show that a new endpoint leads to the cluster's own store, and the nodes must go on if that has only
// lost its address. So the data directory remembers the last address, which came from the operator and not from the bucket.
// If the cluster's store still answers there, and lacks what is written at the new one, the new one is a clone.

const (
	addressFile = "last-bucket"
	// oldAddressTimeout is how long a start at a new endpoint waits for the old one.
	oldAddressTimeout = 5 * time.Second
)

// An address says how the bucket is reached.
type address struct {
	url     string // see stores.Pinned
	isClone bool   // which stays so if the original stops answering
}

// noteAddress is called once the bucket is known to be the right one.
func (p *deps) noteAddress() {
	path := filepath.Join(p.DataDir, addressFile)
	if last, _ := os.ReadFile(path); string(last) == p.address.url {
		return
	}
	if err := replaceFile(path, []byte(p.address.url)); err != nil { // a disk that is really failing is reported by the log's writes
		p.logger.Debug("cannot note the bucket's address on the disk", "error", err)
	}
}

// ranInAnotherStore only reads at the old address.
func (p *deps) ranInAnotherStore(ctx context.Context, cluster uint64) bool {
	last, _ := os.ReadFile(filepath.Join(p.DataDir, addressFile))
	if p.address.isClone || len(last) == 0 {
		return p.address.isClone
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	old, err := stores.Open(bucket.WithLogger(ctx, p.logger), string(last))
	if err == nil {
		looking, cancel := context.WithTimeout(ctx, oldAddressTimeout)
		defer cancel()
		v, failure := archive.New(old, archive.Options{WithoutData: true}).CurrentHead(looking)
		if err = failure; err == nil && v.Cluster == cluster {
			var same bool
			same, err = bucket.Same(ctx, p.bucket, old)
			p.address.isClone = err == nil && !same
		}
	}
	if err != nil {
		p.logger.Warn("the endpoint is new, and the old one does not answer, so nothing shows whether this is a clone of the store", "error", err)
	}
	return p.address.isClone
}
