package stores_test

import (
	"context"
	"crypto/tls"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/stores"
)

// TestMain keeps every SDK on this machine, unless a real store is being tested.
func TestMain(m *testing.M) {
	if os.Getenv("CAIRN_TEST_BUCKET") != "" {
		m.Run()
		return
	}
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") || strings.HasPrefix(name, "AZURE_") || strings.HasPrefix(name, "GOOGLE_") {
			os.Unsetenv(name)
		}
	}
	nothing := httptest.NewServer(http.NotFoundHandler())
	defer nothing.Close()
	// Every server of package httptest has one certificate.
	secure := httptest.NewTLSServer(nil)
	secure.Close()
	home := must(os.MkdirTemp("", "stores"))
	defer os.RemoveAll(home)
	must(0, os.WriteFile(home+"/ca", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: secure.Certificate().Raw}), 0o600))
	for name, value := range map[string]string{
		"HOME": home, "CLOUDSDK_CONFIG": home, "SSL_CERT_FILE": home + "/ca",
		"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "none", "AWS_EC2_METADATA_DISABLED": "true", "AWS_ENDPOINT_URL": nothing.URL,
		"STORAGE_EMULATOR_HOST": nothing.URL, "GCE_METADATA_HOST": nothing.Listener.Addr().String(),
		"AZURE_STORAGE_ACCOUNT": "account", "AZURE_STORAGE_KEY": "a2V5", "AZURE_TOKEN_CREDENTIALS": "EnvironmentCredential",
	} {
		os.Setenv(name, value)
	}
	m.Run()
}

func errorIf(condition bool, err error) error {
	if condition {
		return err
	}
	return nil
}

func setenv(t *testing.T, settings ...string) {
	for _, setting := range settings {
		name, value, _ := strings.Cut(setting, "=")
		t.Setenv(name, value)
	}
}

// onEachCloud runs test with each backend that speaks HTTP. Their requests go to handler.
func onEachCloud(t *testing.T, handler http.HandlerFunc, test func(t *testing.T, b bucket.Bucket)) {
	server := httptest.NewServer(handler)
	defer server.Close()
	for _, scheme := range []string{"s3", "gs", "azblob"} {
		t.Run(scheme, func(t *testing.T) { test(t, must(stores.Open(t.Context(), scheme+"://name/p?endpoint="+server.URL))) })
	}
}

func tryAll(ctx context.Context, b bucket.Bucket) []error {
	_, _, get := b.Get(ctx, "get")
	_, put := b.Put(ctx, "put", []byte("x"), bucket.Condition{ETag: "1"})
	_, list := b.List(ctx, "list")
	return []error{get, put, list, b.Delete(ctx, "delete")}
}

func TestEachCallIsOneAttemptAndOnlyTheStoresOwnWordIsEvidence(t *testing.T) {
	for status, want := range map[int]error{500: nil, 503: nil, 408: nil, 409: nil, 307: nil, 429: bucket.ErrThrottled, 403: bucket.ErrDenied, 401: bucket.ErrDenied} {
		var attempts atomic.Int32
		onEachCloud(t, func(w http.ResponseWriter, r *http.Request) {
			attempts.Add(1)
			io.Copy(io.Discard, r.Body)
			w.Header().Set("Location", "/elsewhere")
			w.WriteHeader(status)
		}, func(t *testing.T, b bucket.Bucket) {
			attempts.Store(0)
			for _, err := range tryAll(t.Context(), b) {
				if wantError(t, err, want, fmt.Sprint("HTTP ", status)); errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrConditionFailed) {
					t.Error(err)
				}
			}
			if attempts.Load() != 4 {
				t.Errorf("%d: four calls made %d requests", status, attempts.Load())
			}
		})
	}
}

func TestAPageThatIsNotTheStoresIsNoListingNoObjectAndNoAbsence(t *testing.T) {
	for _, status := range []int{200, 404} {
		for _, body := range []string{"", "{}", "<html><body>Down for maintenance</body></html>"} {
			onEachCloud(t, func(w http.ResponseWriter, r *http.Request) {
				io.Copy(io.Discard, r.Body)
				w.WriteHeader(status)
				io.WriteString(w, body)
			}, func(t *testing.T, b bucket.Bucket) {
				for _, err := range tryAll(t.Context(), b)[:3] {
					if err == nil || errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrNoBucket) || errors.Is(err, bucket.ErrConditionFailed) {
						t.Errorf("%d %q: got %v", status, body, err)
					}
				}
			})
		}
	}
}

func TestAGuardThatClosesCutsAnUploadShortOnGCSAndAzure(t *testing.T) {
	if testing.Short() {
		t.Skip("a put waits some seconds for its guard")
	}
	var closed atomic.Bool
	expired, received := errors.New("expired"), make(chan error, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		closed.Store(true)
		_, err := io.Copy(io.Discard, r.Body)
		received <- err
	}))
	defer server.Close()
	ctx := bucket.WithGuard(t.Context(), func() error { return errorIf(closed.Load(), expired) })
	for _, scheme := range []string{"gs", "azblob"} {
		closed.Store(false)
		// More than the sockets can buffer.
		_, err := must(stores.Open(ctx, scheme+"://name?endpoint="+server.URL)).Put(ctx, "x", make([]byte, 64<<20), always)
		if wantError(t, err, expired, ""); <-received == nil {
			t.Errorf("%s: the whole body arrived", scheme)
		}
	}
}

func TestEachCloudsUsualCredentialsAreSent(t *testing.T) {
	var seen atomic.Value
	store := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		seen.Store(r.URL.String() + " " + r.Header.Get("Authorization"))
		w.WriteHeader(http.StatusAccepted)
	}))
	store.EnableHTTP2, store.TLS = true, &tls.Config{NextProtos: []string{"h2", "http/1.1"}} // as the clouds offer
	store.StartTLS()
	defer store.Close()
	tokens := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		io.WriteString(w, `{"access_token": "granted", "token_type": "Bearer", "expires_in": 3600, "expires_on": "4000000000"}`)
	}))
	defer tokens.Close()
	for _, c := range []struct {
		url, want string
		env       []string
	}{
		{"s3://name/p?endpoint=" + store.URL, "Credential=test/", []string{"AWS_CA_BUNDLE=" + os.Getenv("SSL_CERT_FILE")}},
		{"gs://name/p?endpoint=" + store.URL, "Bearer granted", []string{"GCE_METADATA_HOST=" + tokens.Listener.Addr().String()}},
		{"azblob://name/p?endpoint=" + store.URL, "SharedKey account:", []string{"AZURE_STORAGE_KEY=a2V5\n"}},
		{"azblob://name/p?endpoint=" + store.URL, "/name/p%2Fx?sig=secret", []string{"AZURE_STORAGE_KEY=", "AZURE_STORAGE_SAS_TOKEN=?sig=secret"}},
		{"azblob://name/p", "SharedKey other:", []string{"AZURE_STORAGE_CONNECTION_STRING=AccountName=other;AccountKey=a2V5;BlobEndpoint=" + store.URL}},
		{"azblob://name/p?endpoint=" + store.URL, "Bearer granted", []string{
			"AZURE_STORAGE_KEY=", "AZURE_TOKEN_CREDENTIALS=ManagedIdentityCredential", "IDENTITY_ENDPOINT=" + tokens.URL, "IDENTITY_HEADER=x",
		}},
	} {
		t.Run(c.want, func(t *testing.T) {
			setenv(t, c.env...)
			seen.Store("")
			if err := must(stores.Open(t.Context(), c.url)).Delete(t.Context(), "x"); err != nil || !strings.Contains(seen.Load().(string), c.want) {
				t.Errorf("the store saw %q: %v", seen.Load(), err)
			}
		})
	}
}

func TestBadURLsAndMissingCredentialsAreNamedWithoutSecrets(t *testing.T) {
	closed := httptest.NewServer(nil)
	closed.Close()
	local, secure := "?endpoint="+closed.URL, "?endpoint=https://"+closed.Listener.Addr().String()
	for _, c := range []struct {
		url, says string
		env       []string
	}{
		{"/var/lib/cairn", "file:///PATH", nil},
		{"gcs://name", "gs://BUCKET", nil},
		{"https://id:hunter2@host/name", "s3://BUCKET", nil},
		{"gs://name" + local + "&region=x", `unknown parameter "region"`, nil},
		{"gs://name" + secure, "GOOGLE_APPLICATION_CREDENTIALS", []string{"GOOGLE_APPLICATION_CREDENTIALS=" + t.TempDir() + "/missing"}},
		{"azblob://name" + local, "account=NAME", []string{"AZURE_STORAGE_ACCOUNT="}},
		{"azblob://account.example/name" + local, "azblob://CONTAINER", nil},
		{"azblob://name" + local + "&account=A/b", "small letters", nil},
		{"azblob://name" + local + "&sig=hunter2", `unknown parameter "sig"`, nil},
		{"azblob://name" + local, "AZURE_STORAGE_KEY", []string{"AZURE_STORAGE_KEY=hunter2!"}},
		{"azblob://name" + local, "without TLS", []string{"AZURE_STORAGE_KEY="}},
		{"azblob://name" + secure, "AZURE_TENANT_ID", []string{"AZURE_STORAGE_KEY="}},
		{"azblob://name" + local, "refused", []string{"AZURE_STORAGE_KEY=", "AZURE_STORAGE_SAS_TOKEN=sig=hunter2"}},
	} {
		t.Run(c.says, func(t *testing.T) {
			setenv(t, c.env...)
			b, err := stores.Open(t.Context(), c.url)
			if err == nil {
				err = b.Delete(t.Context(), "x")
			}
			if wantError(t, err, nil, c.says); strings.Contains(fmt.Sprint(err), "hunter2") {
				t.Error(err)
			}
		})
	}
}

func TestABucketTellsItsEndpointWhetherTheURLOrTheEnvironmentNamesIt(t *testing.T) {
	t.Setenv("AWS_ENDPOINT_URL", "http://127.0.0.1:1")
	t.Setenv("STORAGE_EMULATOR_HOST", "127.0.0.1:2")
	t.Setenv("AZURE_STORAGE_SAS_TOKEN", "sig=dummy")
	for url, want := range map[string]string{
		"s3://b/p":                              "127.0.0.1:1",
		"gs://b/p":                              "127.0.0.1:2",
		"s3://b/p?endpoint=http://LocalHost:3/": "localhost:3",
		"azblob://c/p?endpoint=http://127.0.0.1:4/account": "127.0.0.1:4/account/c",
		"file://" + t.TempDir():                            "",
	} {
		b, err := stores.Open(t.Context(), url)
		if err != nil {
			t.Fatal(err)
		}
		if got := bucket.Endpoint(b); got != want {
			t.Errorf("%s: got %q, want %q", url, got, want)
		}
	}
}
