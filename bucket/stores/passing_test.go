package stores_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cairn-kv/cairn/bucket"
)

// Callers give up at once on a bucket or an object that is missing.
func TestOne404InTheStoresOwnFormIsNoProof(t *testing.T) {
	for _, codes := range [][2]string{{"NoSuchBucket", "ContainerNotFound"}, {"NoSuchKey", "BlobNotFound"}} {
		var refusals atomic.Int32
		onEachCloud(t, func(w http.ResponseWriter, r *http.Request) {
			io.Copy(io.Discard, r.Body)
			if refusals.Add(-1) < 0 {
				w.WriteHeader(http.StatusInternalServerError)
				return
			}
			w.Header().Set("X-Ms-Error-Code", codes[1])
			if w.WriteHeader(http.StatusNotFound); strings.Contains(r.URL.Path, "/storage/v1/") {
				io.WriteString(w, `{"error":{"code":404,"message":"Not Found"}}`)
			} else {
				fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", codes[0])
			}
		}, func(t *testing.T, b bucket.Bucket) {
			ctx, failure := t.Context(), func(_ any, err error) error { return err }
			for name, call := range map[string]func() error{
				"get":     func() error { return failure(b.GetRange(ctx, "x", 0, 1)) },
				"list":    func() error { return failure(b.List(ctx, "x")) },
				"put":     func() error { return failure(b.Put(ctx, "a", nil, always)) },
				"create":  func() error { return failure(b.Put(ctx, "b", nil, absent)) },
				"replace": func() error { return failure(b.Put(ctx, "c", nil, bucket.Condition{ETag: "1"})) },
				"delete":  func() error { return b.Delete(ctx, "d") },
			} {
				refusals.Store(1)
				if err := call(); err == nil || errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrNoBucket) || errors.Is(err, bucket.ErrConditionFailed) {
					t.Errorf("%s, after one %s: got %v", name, codes[0], err)
				}
				refusals.Store(100)
				if err := call(); codes[0] == "NoSuchBucket" && !errors.Is(err, bucket.ErrNoBucket) {
					t.Errorf("%s, with no bucket: got %v", name, err)
				}
			}
		})
	}
}

func TestAPollForAMissingObjectIsOneRequest(t *testing.T) {
	var requests atomic.Int32
	onEachCloud(t, func(w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		w.Header().Set("X-Ms-Error-Code", "BlobNotFound")
		if w.WriteHeader(http.StatusNotFound); strings.Contains(r.URL.Path, "/storage/v1/") {
			io.WriteString(w, `{"error":{"code":404,"message":"Not Found"}}`)
		} else {
			io.WriteString(w, "<Error><Code>NoSuchKey</Code></Error>")
		}
	}, func(t *testing.T, b bucket.Bucket) {
		requests.Store(0)
		if _, _, err := b.Get(bucket.AsPoll(t.Context()), "x"); !errors.Is(err, bucket.ErrNotFound) || requests.Load() != 1 {
			t.Errorf("got %v after %d requests", err, requests.Load())
		}
	})
}
