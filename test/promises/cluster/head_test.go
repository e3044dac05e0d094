package cluster

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"promises/fault"
	h "promises/history"
)

func TestAHeadIsPutBackAgainOnlyIfACopyOfTheNewestHasLandedOnIt(t *testing.T) {
	for name, c := range map[string]struct {
		puts       []string // after the older head was put back
		head, away string
	}{
		"nothing lands":                    {nil, "older", "bid"},
		"a copy lands":                     {[]string{"bid"}, "older", "bid"},
		"a copy lands, and the next head":  {[]string{"bid", "renewal"}, "older", "renewal"},
		"the next head lands with no copy": {[]string{"renewal"}, "renewal", "bid"},
		"a rival's bid lands":              {[]string{"rival"}, "rival", "bid"},
	} {
		t.Run(name, func(t *testing.T) {
			turn := &turn{Fault: &h.Fault{}, runner: &runner{ctx: t.Context(), cluster: &cluster{Config: Config{Dir: t.TempDir(), Profile: &Profile{Objects: "objects-"}}}}}
			turn.must(os.MkdirAll(filepath.Dir(turn.object("head")), 0o700))
			bucket := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				body, _ := io.ReadAll(r.Body)
				_ = os.WriteFile(turn.object("head"), body, 0o600)
			}))
			defer bucket.Close()
			link := fault.NewBucketProxy(0, "node0", bucket.Listener.Addr().String(), 1, func(*h.BucketRequest) {})
			defer link.Close()
			turn.links = append(turn.links, link)
			put := func(head string) {
				link.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPut, "/cairn/head", strings.NewReader(head)))
			}

			put("bid")
			turn.must(os.WriteFile(turn.disk("older-head"), []byte("older"), 0o600))
			turn.takeHead(true)
			from := turn.Headless.From
			for _, head := range c.puts {
				put(head)
			}
			turn.keepHeadAway([]byte("older"), 50*time.Millisecond)

			head, _ := os.ReadFile(turn.object("head"))
			away, _ := os.ReadFile(turn.disk("newest-head"))
			if turn.err != nil || string(head) != c.head || string(away) != c.away {
				t.Errorf("the head is %q, and %q would be returned: %v", head, away, turn.err)
			}
			if excused := turn.Headless.From != from; excused != (len(c.puts) > 0 && c.puts[0] == "bid") {
				t.Errorf("the puts are excused: %t", excused)
			}
		})
	}
}
