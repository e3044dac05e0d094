package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/cairn-kv/cairn/bucket/file"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/storage/wal"
)

// A node that is given no bucket is a whole cluster in its data directory. It is the only kind that
// makes its own cluster, and it does so only with InitIfEmpty, in a directory that has no trace of an earlier one.

const (
	// FirstRunName is the default name of such a node. A laptop's or a container's host name does not last.
	FirstRunName = "default"
	// ownBucketDir is where its bucket is, under the data directory.
	ownBucketDir = "bucket"
	// ThriftyFlushInterval is for a single node with a bucket that bills for requests. A flush is two puts, so each second would cost $26 a month.
	ThriftyFlushInterval = 4 * time.Second
)

// Given says which fields of a Config the operator has set.
type Given struct{ Name, Replicas, FlushInterval, Retention, RestorePeriod, DeleteGrace, CacheBytes bool }

// FillDefaults sets the defaults that depend on whether the node is a single one, or a light one.
func (c *Config) FillDefaults(given Given) {
	if !given.Name {
		if c.Name = FirstRunName; c.Bucket != "" {
			c.Name, _ = os.Hostname() // if there is none, the empty name is refused
		}
	}
	p := &c.Protocol
	p.LeftOut = protocol.LeftOut{Retention: !given.Retention, RestorePeriod: !given.RestorePeriod, DeleteGrace: !given.DeleteGrace}
	if !given.Replicas && (c.Bucket == "" || p.ConfirmFromDisk) {
		p.Replicas = 1
	}
	if !given.FlushInterval && c.Bucket != "" && p.ConfirmFromDisk {
		p.FlushInterval = ThriftyFlushInterval
	}
	if !given.CacheBytes && p.Light {
		c.CacheBytes = LightCacheBytes
	}
}

// useOwnBucket completes a Config that names no bucket. What only a node of a larger cluster would say shows that --bucket was forgotten.
func (c *Config) useOwnBucket() (err error) {
	host, _, _ := net.SplitHostPort(c.PeerListen)
	for _, sign := range []struct {
		shown bool
		flag  string
	}{
		{c.ReadOnly, "--read-only"},
		{c.Protocol.Light, "--light"},
		{c.Protocol.Replicas > 1, "--replicas above 1"},
		{c.Protocol.Zone != "", "--zone"},
		{c.PeerAdvertise != "", "--peer-advertise"},
		{host != "localhost" && !net.ParseIP(host).IsLoopback(), "a --peer-listen beyond loopback"},
	} {
		if sign.shown {
			return fmt.Errorf("--bucket is required with %s. Without a bucket, a node is a cluster of its own", sign.flag)
		}
	}
	if c.DataDir == "" {
		return errors.New("--data-dir is required")
	}
	c.Protocol.ConfirmFromDisk, c.Protocol.Lock.HasBucket = true, true
	if c.Bucket, err = file.URL(filepath.Join(c.DataDir, ownBucketDir)); err != nil {
		return err
	}
	switch _, err = os.Stat(filepath.Join(c.DataDir, ownBucketDir)); {
	case !errors.Is(err, os.ErrNotExist):
	case wal.Owner(wal.OS, c.DataDir) != 0 || readMark(c.DataDir).Cluster != 0:
		return fmt.Errorf("--data-dir %s belongs to a cluster, but has no %s/. Give that cluster's --bucket, or put %[2]s/ back. For a new, empty store, give another directory", c.DataDir, ownBucketDir)
	case !c.InitIfEmpty:
		return fmt.Errorf("no --bucket was given, and --data-dir %s has no store. Check both, and that the directory's volume is mounted. "+
			"For a new, empty store there, start once with --init-if-empty, or make the directory and run `cairn init --bucket %s`", c.DataDir, c.Bucket)
	}
	useHeadroom(c.DataDir)
	return nil
}

// makeCluster is `cairn init` for a node's own bucket. The data directory is locked, and belongs to no cluster.
func (p *deps) makeCluster(ctx context.Context) error {
	if _, _, err := Init(ctx, p.Bucket, p.keys, p.logger); err != nil {
		return err
	}
	p.logger.Info("made a new cluster of one node, since no --bucket was given", "bucket", p.Bucket)
	return nil
}
