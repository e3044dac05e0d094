package main

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/buckettest"
	"github.com/cairn-kv/cairn/bucket/s3"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/internal/tool/emulator/emulatortest"
)

func TestSeveralEmulatorsAreOneBucket(t *testing.T) {
	buckettest.Run(t, func(t *testing.T) bucket.Bucket {
		var emulators []string
		for range 2 {
			emulators = append(emulators, strings.TrimPrefix(emulatortest.Start(t, emulator.Settings{}).Endpoint, "http://"))
		}
		server := httptest.NewServer(spread(emulators))
		t.Cleanup(server.Close)
		b, err := s3.Open(t.Context(), "s3://cairn/test?endpoint="+server.URL)
		if err != nil {
			t.Fatal(err)
		}
		return b
	})
}

func TestOneEmulatorListsTheNodesRecordsWithTheirETags(t *testing.T) {
	other := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { t.Errorf("the second was asked for %v", r.URL) }))
	defer other.Close()
	first := strings.TrimPrefix(emulatortest.Start(t, emulator.Settings{}).Endpoint, "http://")
	server := httptest.NewServer(spread([]string{first, other.Listener.Addr().String()}))
	defer server.Close()
	b, err := s3.Open(t.Context(), "s3://cairn/test?endpoint="+server.URL)
	if err != nil {
		t.Fatal(err)
	}
	etag, err := b.Put(t.Context(), "nodes/1/a", []byte("record"), bucket.Condition{})
	if err != nil {
		t.Fatal(err)
	}
	if listed, err := b.List(t.Context(), "nodes/1/"); err != nil || len(listed) != 1 || listed[0].ETag != etag {
		t.Fatalf("got %v, %v; want the ETag %s", listed, err, etag)
	}
}
