// Package stores turns a URL into a bucket, on whichever store it names.
package stores

import (
	"context"
	"errors"
	neturl "net/url"
	"strings"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/azure"
	"github.com/cairn-kv/cairn/bucket/file"
	"github.com/cairn-kv/cairn/bucket/gcs"
	"github.com/cairn-kv/cairn/bucket/s3"
	"github.com/cairn-kv/cairn/internal/base/stray"
)

// Forms shows the URLs that Open takes, for messages and help.
const Forms = "s3://BUCKET/PREFIX[?endpoint=URL], gs://BUCKET/PREFIX, azblob://CONTAINER/PREFIX?account=NAME or file:///PATH"

// Open returns the bucket that url names. It sends the store no request: [bucket.Probe] finds out whether the bucket is usable.
// Until ctx ends, credentials are renewed in the background, and idle connections are kept.
func Open(ctx context.Context, url string) (bucket.Bucket, error) {
	if err := stray.Check("the bucket's URL", url); err != nil {
		return nil, err
	}
	switch scheme, _, _ := strings.Cut(url, ":"); strings.ToLower(scheme) {
	case "s3":
		return s3.Open(ctx, url)
	case "gs":
		return gcs.Open(ctx, url)
	case "azblob":
		return azure.Open(ctx, url)
	case "file":
		return file.Open(ctx, url)
	}
	return nil, errors.New("bucket URL: want " + Forms)
}

// Pinned returns url, from which Open has made b, with the endpoint that the environment may have supplied, less any password.
// An Azure URL stays as it is.
func Pinned(url string, b bucket.Bucket) string {
	u, err := neturl.Parse(url)
	remote, ok := b.(interface{ Server() string })
	if err != nil || !ok || u.Scheme == "azblob" || remote.Server() == "" {
		return url
	}
	server, err := neturl.Parse(remote.Server())
	if err != nil {
		return url
	}
	server.User = nil
	query := u.Query()
	query.Set("endpoint", server.String())
	u.RawQuery = query.Encode()
	return u.String()
}
