package stores_test

import (
	"net/url"
	"testing"

	"github.com/cairn-kv/cairn/bucket/stores"
)

func TestAPinnedURLHasTheEnvironmentsEndpointWithoutItsPassword(t *testing.T) {
	t.Setenv("AWS_ENDPOINT_URL", "http://me:secret@127.0.0.1:1")
	t.Setenv("AWS_ACCESS_KEY_ID", "dummy")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "dummy")
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	const location = "s3://bucket/prefix"
	b, err := stores.Open(t.Context(), location)
	if err != nil {
		t.Fatal(err)
	}
	want := location + "?endpoint=" + url.QueryEscape("http://127.0.0.1:1")
	if got := stores.Pinned(location, b); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
