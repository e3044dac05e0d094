package remote

import (
	"context"
	"sync/atomic"

	"github.com/cairn-kv/cairn/bucket"
)

// An Expiry is what a bucket's lifecycle rules remove under a prefix.
type Expiry struct {
	OldVersions, DeleteMarkers bool
	// Current names the rules that delete or archive current objects.
	Current []string
}

// A Versioning notes whether a bucket keeps old versions. An API whose puts show that embeds one.
type Versioning struct {
	Life context.Context // has the logger
	seen atomic.Bool
}

// SawVersion is to be called whenever a put shows it. It logs once.
func (v *Versioning) SawVersion() {
	if !v.seen.Swap(true) {
		bucket.Logger(v.Life).Warn("the bucket keeps old versions, and the head gains one every second: expire them after a day, and expired delete markers too. " +
			"On MinIO or Ceph, or for a single node, use a bucket without versioning: see docs/operate/buckets.md")
	}
}

func (v *Versioning) keepsVersions() bool { return v.seen.Load() }

// Lifecycle reports whether a put to b has shown that it keeps old versions, and
// what its rules expire, or nil if those cannot be read. A bucket that is not remote has none.
func Lifecycle(ctx context.Context, b bucket.Bucket) (keepsVersions bool, _ *Expiry) {
	s, ok := b.(*store)
	if !ok {
		return false, new(Expiry)
	}
	v, ok := s.api.(interface{ keepsVersions() bool })
	keepsVersions = ok && v.keepsVersions()
	if rules, ok := s.api.(interface {
		Expiry(context.Context) (Expiry, error)
	}); ok {
		if expiry, err := rules.Expiry(ctx); err == nil {
			return keepsVersions, &expiry
		}
	}
	return keepsVersions, nil
}
