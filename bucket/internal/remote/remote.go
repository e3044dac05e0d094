// Package remote is what the backends that speak HTTP share. A backend translates four
// requests to its cloud's SDK, and this package makes a [bucket.Bucket] of them.
package remote

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/bucket"
)

// An API is one store's requests, with whole keys for names. It sends them through a [Client],
// repeats none whose outcome is unknown, and returns a [*Refusal] for each error that the store reports.
type API interface {
	// Get asks for a range, or for all of the object if length is 0.
	Get(ctx context.Context, key string, offset, length int64) (Download, error)
	// Put has the store refuse bytes that changed on the way, since they may be the only copy of a write.
	Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (etag string, err error)
	List(ctx context.Context, q Query) (Page, error)
	Delete(ctx context.Context, key string) error
	// Refetch replaces the credentials from their source, since the store has denied a request. If it cannot, they stay.
	Refetch()
}

// A Download is the answer to a get.
type Download struct {
	Body    io.ReadCloser
	Bytes   *int64 // nil if the store does not say
	ETag    string
	Partial bool // HTTP lets a server send the whole object instead of a range
}

// RangeHeader returns the Range for a get's arguments.
func RangeHeader(offset, length int64) string {
	return fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)
}

// CRC32C returns that checksum as S3 and GCS want it written.
func CRC32C(data []byte) string {
	return base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))))
}

const (
	// objectBytesMax is the most that one put can store, so no object of ours is larger.
	objectBytesMax = 5 << 30
	// readsMax is how often a get is sent while the store cannot find an object that it lists, and a listing while it cannot find the bucket.
	readsMax = 3
)

var (
	// Without an ETag the next put would be unconditional.
	errNoETag = errors.New("the answer has no ETag")
	errListed = errors.New("the store lists the object, but answers that there is none, as S3 may for 15 minutes after versioning is turned on")
)

type store struct {
	Location
	server string
	api    API
	pace   pacer

	repeats      repeater
	refetch      refetcher
	wholeFolders atomic.Bool // the store has shown that it lists nothing less
}

// New returns the bucket at l. server is the URL to which api sends its requests, or empty if the SDK chooses that.
func New(l Location, server string, api API) bucket.Bucket {
	return &store{Location: l, server: server, api: api, pace: pacer{holds: map[lane]*hold{}}, repeats: repeater{usual: map[kind]time.Duration{}}}
}

// Server returns what New was given.
func (s *store) Server() string { return s.server }

// Endpoint is for [bucket.Endpoint].
func (s *store) Endpoint() string {
	u, err := url.Parse(s.server)
	if err != nil {
		return "" // and no request is sent anywhere
	}
	return strings.ToLower(u.Host) + strings.TrimRight(u.Path, "/")
}

func (s *store) Get(ctx context.Context, name string) ([]byte, string, error) {
	got, data, err := s.get(ctx, name, 0, 0)
	if err == nil && got.ETag == "" {
		err = errNoETag
	}
	if err != nil {
		return nil, "", s.wrap("get", name, err)
	}
	return data, got.ETag, nil
}

func (s *store) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if offset < 0 || length <= 0 {
		return nil, s.wrap("get", name, fmt.Errorf("bad range of %d bytes from %d", length, offset))
	}
	// Not every store can read the largest numbers.
	got, data, err := s.get(ctx, name, min(offset, objectBytesMax), min(length, objectBytesMax))
	switch {
	case Status(err) == http.StatusRequestedRangeNotSatisfiable: // it starts beyond the end
		return nil, nil
	case err != nil:
		return nil, s.wrap("get", name, err)
	case !got.Partial:
		data = data[min(offset, int64(len(data))):]
	}
	return data[:min(length, int64(len(data)))], nil
}

// A fetched is a Download whose body has been read.
type fetched struct {
	Download
	data []byte
}

func (s *store) get(ctx context.Context, name string, offset, length int64) (_ Download, _ []byte, err error) {
	var got fetched
	for range readsMax {
		err = s.pace.read(ctx, name, func() (err error) {
			got, err = repeat(forCopies(ctx), &s.repeats, kind{operation: "get"}, func(ctx context.Context) (fetched, error) {
				return s.fetch(ctx, name, offset, length)
			})
			return err
		})
		if errors.Is(err, bucket.ErrNotFound) && bucket.IsPoll(ctx) {
			break
		} else if saysMissing(err) {
			err = s.confirmAbsence(ctx, name, bucket.ErrNotFound)
		}
		if err != errListed {
			break
		}
	}
	return got.Download, got.data, err
}

func (s *store) fetch(ctx context.Context, name string, offset, length int64) (got fetched, err error) {
	if got.Download, err = s.api.Get(ctx, s.Prefix+name, offset, length); err != nil {
		return got, err
	}
	defer got.Body.Close()
	if got.Bytes == nil || *got.Bytes < 0 || *got.Bytes > objectBytesMax {
		return got, errors.New("the answer has no plausible Content-Length")
	}
	if attemptOf(ctx).isRepeat { // the first copy has the caller's buffer
		ctx = bucket.WithBuffer(ctx, nil)
	}
	got.data, err = bucket.ReadBody(ctx, got.Body, *got.Bytes)
	return got, err
}

// write paces a put or a delete, and repeats it if that is allowed.
func (s *store) write(ctx context.Context, name string, k kind, repeats bool, send func(context.Context) (string, error)) (etag string, err error) {
	err = s.pace.write(ctx, name, func() (err error) {
		if repeats {
			etag, err = repeat(ctx, &s.repeats, k, send)
		} else {
			etag, err = send(ctx)
		}
		return err
	})
	return etag, err
}

func saysMissing(err error) bool {
	return errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrNoBucket)
}

// confirmAbsence follows a 404, and returns verdict if a listing agrees. That an object is missing is evidence:
// without the head a node halts, and without a rival's record it goes on. So one answer, which may be a passing
// fault, is not enough. The verdict was true at the instant of the listing, which lies within the call.
func (s *store) confirmAbsence(ctx context.Context, name string, verdict error) error {
	listed, err := s.list(ctx, name, true) // or else a missing head would have a directory bucket list the whole history
	switch {
	case errors.Is(err, bucket.ErrNoBucket):
		return err
	case err != nil:
		return fmt.Errorf("list, to see that it is missing: %w", err)
	case len(listed) > 0 && listed[0].Name == name:
		return errListed
	}
	return verdict
}

func (s *store) Put(ctx context.Context, name string, data []byte, cond bucket.Condition) (etag string, err error) {
	etag, err = s.write(ctx, name, putKind(len(data)), bucket.AllowsRepeats(ctx) && cond.ETag == "", func(ctx context.Context) (string, error) {
		return s.api.Put(ctx, s.Prefix+name, data, cond)
	})
	switch {
	case saysMissing(err) && cond.ETag != "":
		err = s.confirmAbsence(ctx, name, bucket.ErrConditionFailed)
	case saysMissing(err): // if the bucket is there, this put may be tried again
		err = s.confirmAbsence(ctx, name, errors.New(err.Error()))
	case err == nil && etag == "":
		err = errNoETag
	}
	if err != nil {
		return "", s.wrap("put", name, err)
	}
	return etag, nil
}

func (s *store) List(ctx context.Context, prefix string) ([]bucket.Object, error) {
	list, err := s.list(ctx, prefix, false)
	return list, s.wrap("list", prefix, err)
}

func (s *store) list(ctx context.Context, prefix string, shallow bool) (list []bucket.Object, err error) {
	// Callers give up on a bucket that is missing, so the store must say that more than once.
	for range readsMax {
		if err = s.pace.read(ctx, prefix, func() (err error) {
			list, err = s.listKeys(ctx, s.Prefix+prefix, shallow)
			return err
		}); !errors.Is(err, bucket.ErrNoBucket) {
			break
		}
	}
	if errors.Is(err, bucket.ErrNotFound) { // which must not pass for the absence of an object
		err = errors.New(err.Error())
	}
	if err != nil {
		return nil, err
	}
	for i := range list {
		list[i].Name = strings.TrimPrefix(list[i].Name, s.Prefix)
	}
	// Stores built on directories list in another order.
	slices.SortFunc(list, func(a, b bucket.Object) int { return strings.Compare(a.Name, b.Name) })
	return list, nil
}

func (s *store) Delete(ctx context.Context, name string) error {
	_, err := s.write(ctx, name, kind{operation: "delete"}, bucket.AllowsRepeats(ctx), func(ctx context.Context) (string, error) {
		return "", s.api.Delete(ctx, s.Prefix+name)
	})
	if saysMissing(err) {
		err = s.confirmAbsence(ctx, name, nil)
	}
	return s.wrap("delete", name, err)
}

func (s *store) wrap(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, bucket.ErrDenied) {
		s.refetch.denied(s.api.Refetch)
		err = fmt.Errorf("%w. Check the credentials, and that they may get, put, list and delete under the prefix: docs/operate/buckets.md", err)
	}
	return fmt.Errorf("%s %s://%s/%s%s: %w", operation, s.Scheme, s.Bucket, s.Prefix, name, err)
}
