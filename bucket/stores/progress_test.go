package stores_test

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/stores"
)

// The server sends the rest only once the first part has been reported.
func TestAGetReportsItsBytesAsTheyArrive(t *testing.T) {
	reported := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Length", "6")
		w.Write([]byte("one"))
		w.(http.Flusher).Flush()
		select {
		case <-reported:
			w.Write([]byte("two"))
		case <-r.Context().Done():
		}
	}))
	defer server.Close()
	store := must(stores.Open(t.Context(), "s3://name?endpoint="+server.URL))
	last, report := int64(0), sync.OnceFunc(func() { close(reported) })
	data, err := store.GetRange(bucket.WithProgress(t.Context(), func(bytes int64) {
		last = bytes
		report()
	}), "x", 0, 6)
	if string(data) != "onetwo" || last != 6 {
		t.Errorf("got %q and %v, with %d bytes reported", data, err, last)
	}
}

func TestAGetOfALargeFileReportsItsParts(t *testing.T) {
	const size = 1 << 20
	store := must(stores.Open(t.Context(), "file://"+t.TempDir()))
	must(store.Put(t.Context(), "x", make([]byte, size), always))
	var reports []int64
	must(store.GetRange(bucket.WithProgress(t.Context(), func(bytes int64) { reports = append(reports, bytes) }), "x", 0, size))
	if len(reports) < 2 || !slices.IsSorted(reports) || slices.Max(reports) != size {
		t.Errorf("got %v", reports)
	}
}
