package check_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/bucket/check"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/internal/tool/emulator/emulatortest"
)

func TestABucketWithVersionsIsToldWhichRuleItLacks(t *testing.T) {
	const (
		versions = "<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>"
		markers  = "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>"
	)
	for says, rule := range map[string]string{
		"cannot be read":                 "",
		"rule expires old versions":      "<Filter><Prefix>other/</Prefix></Filter>" + versions + markers,
		"rule removes delete markers":    "<Filter></Filter>" + versions,
		"ok: lifecycle rules expire old": "<Filter><Prefix>p/</Prefix></Filter>" + versions + markers,
	} {
		t.Run(says, func(t *testing.T) {
			t.Parallel()
			target, _ := url.Parse(emulatortest.Start(t, emulator.Settings{Quirks: emulator.Quirks{Versioning: true}}).Endpoint)
			relay := httputil.NewSingleHostReverseProxy(target)
			store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if rule != "" && r.URL.Query().Has("lifecycle") {
					fmt.Fprintf(w, "<LifecycleConfiguration><Rule><Status>Enabled</Status>%s</Rule></LifecycleConfiguration>", rule)
				} else {
					relay.ServeHTTP(w, r)
				}
			}))
			defer store.Close()
			var out strings.Builder
			if err := check.Run(t.Context(), &out, open(t, "s3://cairn/p?endpoint="+store.URL)); err != nil || !strings.Contains(out.String(), says) {
				t.Errorf("got %v after\n%s", err, &out)
			}
		})
	}
}
