package main

import (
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
