package stores_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/stores"
)

// answer is a success in the form of whichever cloud r is for.
func answer(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("ETag", `"1"`)
	google, azure := strings.Contains(r.URL.Path, "/storage/v1/"), r.Header.Get("X-Ms-Version") != ""
	switch listing := r.URL.Query().Has("prefix"); {
	case r.Header.Get("Range") != "" || r.Header.Get("X-Ms-Range") != "":
		io.WriteString(w, "data")
	case google:
		io.WriteString(w, `{"kind": "storage#objects", "generation": "1"}`)
	case azure && listing:
		io.WriteString(w, "<EnumerationResults><Blobs></Blobs></EnumerationResults>")
	case listing:
		io.WriteString(w, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>")
	case azure && r.Method == http.MethodPut:
		w.WriteHeader(http.StatusCreated)
	case azure:
		w.WriteHeader(http.StatusAccepted)
	}
}

func errorOf(_ any, err error) error { return err }

func TestOnlyARequestThatMayBeRepeatedOutlivesASilentConnection(t *testing.T) {
	get := func(ctx context.Context, b bucket.Bucket) error {
		data, err := b.GetRange(bucket.WithBuffer(ctx, make([]byte, 4)), "x", 0, 4)
		return errors.Join(err, errorIf(string(data) != "data", errors.New("wrong data")))
	}
	put := func(cond bucket.Condition, with func(context.Context) context.Context) func(context.Context, bucket.Bucket) error {
		return func(ctx context.Context, b bucket.Bucket) error {
			return errorOf(b.Put(with(ctx), "x", []byte("data"), cond))
		}
	}
	var all sync.WaitGroup
	for name, c := range map[string]struct {
		call     func(context.Context, bucket.Bucket) error
		repeated bool
	}{
		"get":              {get, true},
		"get, midway":      {get, true},
		"list":             {func(ctx context.Context, b bucket.Bucket) error { return errorOf(b.List(ctx, "x")) }, true},
		"delete":           {func(ctx context.Context, b bucket.Bucket) error { return b.Delete(bucket.WithRepeats(ctx), "x") }, true},
		"part":             {put(absent, bucket.WithRepeats), true},
		"any other put":    {put(always, func(ctx context.Context) context.Context { return ctx }), false},
		"put over an ETag": {put(bucket.Condition{ETag: "1"}, bucket.WithRepeats), false},
	} {
		for _, scheme := range []string{"s3", "gs", "azblob"} {
			all.Go(func() {
				var requests atomic.Int32
				server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if io.Copy(io.Discard, r.Body); requests.Add(1) > 1 {
						answer(w, r)
						return
					}
					if name == "get, midway" {
						w.Header().Set("Content-Length", "4")
						io.WriteString(w, "no")
						w.(http.Flusher).Flush()
					}
					<-r.Context().Done()
				}))
				defer server.Close()
				limit := 2 * time.Second
				if c.repeated {
					limit = 14 * time.Second // which is before a stall would end the first copy
				}
				ctx, cancel := context.WithTimeout(t.Context(), limit)
				defer cancel()
				if err := c.call(ctx, must(stores.Open(ctx, scheme+"://name?endpoint="+server.URL))); (err == nil) != c.repeated {
					t.Errorf("%s on %s: got %v after %d requests", name, scheme, err, requests.Load())
				}
			})
		}
	}
	all.Wait()
}

// Azure is left out: its SDK keeps the token of a managed identity for the whole process, and its other sources need Microsoft's servers.
func TestCredentialsThatAreDeniedAreFetchedAgain(t *testing.T) {
	var current atomic.Value // the only token that the store takes
	store := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.Header.Get("Authorization"), current.Load().(string)) {
			answer(w, r)
		} else {
			w.WriteHeader(http.StatusForbidden)
		}
	}))
	defer store.Close()
	tokens := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		io.WriteString(w, strings.ReplaceAll(`{"access_token": "TOKEN", "token_type": "Bearer", "expires_in": 3600, "expires_on": "4000000000",
			"AccessKeyId": "TOKEN", "SecretAccessKey": "none", "Expiration": "2100-01-01T00:00:00Z"}`, "TOKEN", current.Load().(string)))
	}))
	defer tokens.Close()
	for scheme, env := range map[string][]string{
		"s3": {"AWS_CA_BUNDLE=" + os.Getenv("SSL_CERT_FILE"), "AWS_ACCESS_KEY_ID=", "AWS_SECRET_ACCESS_KEY=", "AWS_CONTAINER_CREDENTIALS_FULL_URI=" + tokens.URL},
		"gs": {"GCE_METADATA_HOST=" + tokens.Listener.Addr().String()},
	} {
		t.Run(scheme, func(t *testing.T) {
			setenv(t, env...)
			current.Store("first")
			b := must(stores.Open(t.Context(), scheme+"://name?endpoint="+store.URL))
			must(0, b.Delete(t.Context(), "x"))
			current.Store("second")
			wantError(t, b.Delete(t.Context(), "x"), bucket.ErrDenied, "")
			for began := time.Now(); b.Delete(t.Context(), "x") != nil; time.Sleep(10 * time.Millisecond) {
				if time.Since(began) > 10*time.Second {
					t.Fatal("it still sends the token that was revoked")
				}
			}
		})
	}
}

func TestAzureIsAskedToDeleteADirectoryOnlyIfItHasThem(t *testing.T) {
	deleted := make(chan string, 10)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodDelete {
			deleted <- r.URL.Path
			w.WriteHeader(http.StatusAccepted)
			return
		}
		io.WriteString(w, "<EnumerationResults><Blobs><Blob><Name>d</Name><Metadata><hdi_isfolder>true</hdi_isfolder></Metadata><Properties>"+
			"<Content-Length>0</Content-Length><Last-Modified>Mon, 02 Jan 2006 15:04:05 GMT</Last-Modified></Properties></Blob></Blobs></EnumerationResults>")
	}))
	defer server.Close()
	b := must(stores.Open(t.Context(), "azblob://name?endpoint="+server.URL))
	must(0, errors.Join(b.Delete(t.Context(), "d/x"), errorOf(b.List(t.Context(), "")), b.Delete(t.Context(), "d/y")))
	if len(deleted) != 3 || <-deleted+<-deleted+<-deleted != "/name/d/x/name/d/y/name/d" {
		t.Error("it did not delete x, y and then their directory")
	}
}

func TestADenialCostsNoTokenWhileItsSourceIsDown(t *testing.T) {
	var fetches atomic.Int32
	store := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodDelete { // as under a retention policy
			w.WriteHeader(http.StatusForbidden)
		} else {
			answer(w, r)
		}
	}))
	defer store.Close()
	tokens := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/token") && fetches.Add(1) > 1 {
			w.WriteHeader(http.StatusBadRequest)
		} else if strings.HasSuffix(r.URL.Path, "/token") {
			io.WriteString(w, `{"access_token": "good", "token_type": "Bearer", "expires_in": 3600}`)
		} else {
			w.WriteHeader(http.StatusNotFound)
		}
	}))
	defer tokens.Close()
	setenv(t, "GCE_METADATA_HOST="+tokens.Listener.Addr().String())
	b := must(stores.Open(t.Context(), "gs://name?endpoint="+store.URL))
	for began := time.Now(); fetches.Load() < 3 && time.Since(began) < 10*time.Second; time.Sleep(10 * time.Millisecond) {
		wantError(t, b.Delete(t.Context(), "x"), bucket.ErrDenied, "")
		if _, err := b.List(t.Context(), "x"); err != nil {
			t.Fatal(err)
		}
	}
	if n := fetches.Load(); n != 3 {
		t.Errorf("it asked for a token %d times", n)
	}
}
