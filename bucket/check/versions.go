package check

import (
	"context"
	"fmt"

	"github.com/cairn-kv/cairn/bucket/internal/remote"
)

// lifecycle follows the tests that put. Of old versions it only warns, since they cost money and time, but no data.
func (c *checker) lifecycle(ctx context.Context) error {
	keepsVersions, expiry := remote.Lifecycle(ctx, c.Bucket.(folder).inner)
	switch {
	case expiry == nil:
		c.say("expiry", "not checked: the bucket's rules cannot be read. See that none deletes or archives current objects under this prefix")
	case len(expiry.Current) > 0:
		return unsafe(fmt.Sprintf("the lifecycle rules %q delete or archive current objects under this prefix", expiry.Current))
	default:
		c.say("expiry", "ok: no rule deletes or archives current objects")
	}
	if !keepsVersions {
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
