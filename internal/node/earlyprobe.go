package node

import (
	"context"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/storage/archive/identity"
)

// probeGrace is how long a probe may go on once the checks beside it have failed. One that is cut short leaves its objects behind.
const probeGrace = 3 * time.Second

// probeBeside runs the checks of a start, and reports whether the bucket has passed its probe meanwhile. That takes a quarter
// of a restart's round trips. The probe writes, so it begins only once the bucket has shown that it is the home of the disk's cluster.
func (p *deps) probeBeside(ctx context.Context, cluster uint64, check func() error) (probed bool, _ error) {
	if cluster == 0 {
		return false, check()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	passed := make(chan bool, 1)
	go func() {
		id, err := identity.Read(ctx, p.archive, cluster)
		passed <- err == nil && id != 0 && bucket.Probe(ctx, p.bucket) == nil
	}()
	err := check()
	if err != nil {
		defer time.AfterFunc(probeGrace, cancel).Stop()
	}
	return <-passed && err == nil, err
}
