package check_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/check"
	"github.com/cairn-kv/cairn/bucket/stores"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/internal/tool/emulator/emulatortest"
)

func TestMain(m *testing.M) {
	for name, value := range map[string]string{"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "none", "AWS_EC2_METADATA_DISABLED": "true"} {
		os.Setenv(name, value)
	}
	m.Run()
}

func open(t *testing.T, url string) bucket.Bucket {
	b, err := stores.Open(t.Context(), url)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func TestEachStoreGetsItsVerdictAndIsLeftAsItWas(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	type settings = emulator.Settings
	type quirks = emulator.Quirks
	slow := emulator.Exactly(100 * time.Millisecond)
	for name, c := range map[string]struct {
		settings settings
		want     error
		says     string
		long     bool
	}{
		"sound":              {settings{}, nil, "changed on the way was refused", false},
		"directory bucket":   {settings{Quirks: quirks{Directory: true}}, nil, "download", false},
		"on a poor day":      {emulator.Defaults(), nil, "download", true},
		"one write a second": {settings{Quirks: quirks{NameInterval: emulator.Exactly(time.Second)}}, nil, "limited", true},
		"no checksums":       {settings{Quirks: quirks{Checksums: emulator.ChecksumsIgnored}}, nil, "WARNING", false},
		"ignored conditions": {settings{Conditions: emulator.ConditionsIgnored}, bucket.ErrUnsafe, "rival puts", false},
		"racy conditions":    {settings{Conditions: emulator.ConditionsRacy, PutLatency: slow}, bucket.ErrUnsafe, "rival puts", false},
		"old MinIO":          {settings{Conditions: emulator.ConditionsRecreate}, bucket.ErrUnsafe, "MinIO", false},
		"atomic by endpoint": {settings{Conditions: emulator.ConditionsPerHost, PutLatency: slow}, bucket.ErrUnsafe, "rival puts", false},
		"lagging listings":   {settings{Quirks: quirks{ListLag: emulator.Exactly(time.Hour)}}, bucket.ErrUnsafe, "a listing did not show", false},
		"wrong region":       {settings{Quirks: quirks{Region: "eu-north-9"}}, bucket.ErrNoBucket, "region=eu-north-9", false},
		"may not get":        {settings{Quirks: quirks{Deny: emulator.Get}}, bucket.ErrDenied, "get s3://", false},
		"may not put":        {settings{Quirks: quirks{Deny: emulator.Put}}, bucket.ErrDenied, "put s3://", false},
		"may not list":       {settings{Quirks: quirks{Deny: emulator.List}}, bucket.ErrDenied, "list s3://", false},
		"may not delete":     {settings{Quirks: quirks{Deny: emulator.Delete}}, bucket.ErrDenied, "delete s3://", false},
	} {
		t.Run(name, func(t *testing.T) {
			if c.long && testing.Short() {
				t.Skip("the store is slow")
			}
			t.Parallel()
			e := emulatortest.Start(t, c.settings)
			target, _ := url.Parse(e.Endpoint)
			second := httptest.NewServer(httputil.NewSingleHostReverseProxy(target))
			defer second.Close()
			var out strings.Builder
			err := check.Run(t.Context(), &out, open(t, e.URL("p")), open(t, "s3://cairn/p?endpoint="+second.URL))
			if !errors.Is(err, c.want) || !strings.Contains(fmt.Sprint(&out, err), c.says) {
				t.Errorf("got %v after\n%s\nwant %v and %q", err, &out, c.want, c.says)
			}
			if left, err := os.ReadDir(e.Dir + "/" + emulator.Bucket); err != nil || len(left) > 0 {
				t.Errorf("left %v, %v", left, err)
			}
		})
	}
}

func TestOnePassingErrorChangesNoVerdict(t *testing.T) {
	for name, c := range map[string]struct {
		method, path, code string
		status             int
	}{
		"a delete is not found":   {http.MethodDelete, "", "NoSuchKey", http.StatusNotFound},
		"a garbled put is denied": {http.MethodPut, "garbled/0", "AccessDenied", http.StatusForbidden},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := emulatortest.Start(t, emulator.Settings{Quirks: emulator.Quirks{Checksums: emulator.ChecksumsIgnored}})
			target, _ := url.Parse(e.Endpoint)
			relay := httputil.NewSingleHostReverseProxy(target)
			var spoiled sync.Map // the set of names, each of which meets the error once
			front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Method == c.method && strings.HasSuffix(r.URL.Path, c.path) {
					if _, again := spoiled.LoadOrStore(r.URL.Path, nil); !again {
						http.Error(w, "<Error><Code>"+c.code+"</Code></Error>", c.status)
						return
					}
				}
				relay.ServeHTTP(w, r)
			}))
			defer front.Close()
			var out strings.Builder
			if err := check.Run(t.Context(), &out, open(t, "s3://cairn/p?endpoint="+front.URL)); err != nil || !strings.Contains(out.String(), "WARNING") {
				t.Errorf("got %v after\n%s", err, &out)
			}
		})
	}
}

// An interrupter cancels the check once that has said something.
type interrupter context.CancelFunc

func (cancel interrupter) Write(p []byte) (int, error) { cancel(); return len(p), nil }

func TestAnInterruptedCheckLeavesOnlyWhatWasThere(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(dir+"/head", nil, 0o600); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	if err := check.Run(ctx, interrupter(cancel), open(t, "file://"+dir)); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
	if left, err := os.ReadDir(dir); err != nil || len(left) != 1 || left[0].Name() != "head" {
		t.Errorf("left %v, %v", left, err)
	}
}
