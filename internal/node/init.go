package node

import (
	"context"
	"log/slog"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/stores"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/bootstrap"
)

// Init returns the cluster in a bucket, which it makes unless there is one, or the remains of one.
func Init(ctx context.Context, url string, keys *crypt.Ring, logger *slog.Logger) (cluster uint64, made bool, err error) {
	ctx, cancel := context.WithCancel(ctx) // which ends the renewal of credentials
	defer cancel()
	b, err := stores.Open(bucket.WithLogger(ctx, logger), url)
	if err != nil {
		return 0, false, err
	}
	defaults := protocol.DefaultConfig()
	first := defaults.Bootstrap(randomID(), time.Now().UnixMilli())
	cluster, err = bootstrap.Init(ctx, archive.New(b, archive.Options{URL: url, Keys: keys, Open: stores.Open, Logger: logger}), first)
	return cluster, cluster == first.Cluster, err
}
