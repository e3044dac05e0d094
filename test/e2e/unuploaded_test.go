package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

func TestARestoreWaitsForAConfirmedRevisionToBeUploaded(t *testing.T) {
	t.Parallel()
	c := startDeniable(t, 3)
	c.deny(func(r *http.Request) bool {
		if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/chunks/") {
			time.Sleep(2 * time.Second) // a slow machine can only make it pass
		}
		return false
	})
	put, err := clustertest.Client(t, c.Endpoints()...).Put(clustertest.Context(t), "key", "value")
	must(t, err)
	revision := fmt.Sprint(put.Header.Revision)
	requireMatches(t, cairn(t, "restore", "--bucket", c.bucket, "--to", "file://"+t.TempDir(), "--revision", revision), "as of revision "+revision)
}
