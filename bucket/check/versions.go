package check

import (
	"context"

	"github.com/cairn-kv/cairn/bucket/internal/remote"
)

// versions follows the tests that put. It only warns, since old versions cost money and time, but no data.
func (c *checker) versions(ctx context.Context) error {
	kept, expiry := remote.Versions(ctx, c.Bucket.(folder).inner)
	if !kept {
		return nil
	}
	switch {
	case expiry == nil:
		c.say("versions", "WARNING: the bucket keeps old versions, and its lifecycle rules cannot be read. See that they expire old versions and delete markers")
	case !expiry.OldVersions:
		c.say("versions", "WARNING: no lifecycle rule expires old versions, so nothing is ever freed. Add one with NoncurrentVersionExpiration and ExpiredObjectDeleteMarker")
	case !expiry.DeleteMarkers:
		c.say("versions", "WARNING: no lifecycle rule removes delete markers, so listings grow ever slower. Add one with ExpiredObjectDeleteMarker")
	default:
		c.say("versions", "ok: lifecycle rules expire old versions and delete markers")
	}
	c.say("", "The head gains 86,400 versions a day. MinIO may refuse puts after 10,000, and Ceph warns near 50,000: turn versioning off there")
	return nil
}
