package check_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/check"
	"github.com/cairn-kv/cairn/bucket/internal/remote"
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
			var out strings.Builder
			if err := check.Run(t.Context(), &out, withRule(t, true, rule)); err != nil || !strings.Contains(out.String(), says) {
				t.Errorf("got %v after\n%s", err, &out)
			}
		})
	}
}

func TestARuleThatWouldTakeAwayCurrentObjectsFailsTheCheck(t *testing.T) {
	const expires = "<Expiration><Days>30</Days></Expiration>"
	moves := func(class string) string {
		return "<Transition><Days>30</Days><StorageClass>" + class + "</StorageClass></Transition>"
	}
	for name, c := range map[string]struct {
		rule  string
		harms bool
	}{
		"the whole bucket":    {"<Filter></Filter>" + expires, true},
		"one folder, by date": {"<Prefix>p/chunks/</Prefix><Expiration><Date>2030-01-01T00:00:00Z</Date></Expiration>", true},
		"large objects":       {"<Filter><And><Prefix>p</Prefix><ObjectSizeGreaterThan>1000</ObjectSizeGreaterThan></And></Filter>" + moves("GLACIER"), true},
		"another prefix":      {"<Filter><And><Prefix>pq/</Prefix><ObjectSizeLessThan>1000</ObjectSizeLessThan></And></Filter>" + expires, false},
		"tagged objects":      {"<Filter><Tag><Key>k</Key><Value>v</Value></Tag></Filter>" + expires, false},
		"a readable class":    {"<Filter></Filter>" + moves("GLACIER_IR"), false},
	} {
		if _, expiry := remote.Lifecycle(t.Context(), withRule(t, false, c.rule)); expiry == nil || (expiry.Current != nil) != c.harms {
			t.Errorf("%s: %+v", name, expiry)
		}
	}
	err := check.Run(t.Context(), io.Discard, withRule(t, false, "<ID>tidy</ID><Filter></Filter>"+expires))
	if !errors.Is(err, bucket.ErrUnsafe) || !strings.Contains(err.Error(), `"tidy"`) {
		t.Errorf("the check returns %v", err)
	}
}

// withRule returns a bucket that has one lifecycle rule. If that is empty, its rules cannot be read.
func withRule(t *testing.T, versions bool, rule string) bucket.Bucket {
	target, _ := url.Parse(emulatortest.Start(t, emulator.Settings{Quirks: emulator.Quirks{Versioning: versions}}).Endpoint)
	relay := httputil.NewSingleHostReverseProxy(target)
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if rule != "" && r.URL.Query().Has("lifecycle") {
			fmt.Fprintf(w, "<LifecycleConfiguration><Rule><Status>Enabled</Status>%s</Rule></LifecycleConfiguration>", rule)
		} else {
			relay.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(store.Close)
	return open(t, "s3://cairn/p?endpoint="+store.URL)
}
