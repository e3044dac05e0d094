package s3

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cairn-kv/cairn/bucket"
)

var errExpired = errors.New("the lease expired")

// openOn returns a bucket whose requests go to handler, with no credentials but
// those that the test has since put in the environment.
func openOn(t *testing.T, parameters string, handler http.HandlerFunc) bucket.Bucket {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	b, err := Open(t.Context(), "s3://name/some/prefix?endpoint="+server.URL+parameters)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func clearAWSEnvironment(t *testing.T) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("AWS_CONFIG_FILE", os.DevNull)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", os.DevNull)
}

func TestPutCarriesItsConditionAndTheURLsSettings(t *testing.T) {
	clearAWSEnvironment(t)
	t.Setenv("AWS_ACCESS_KEY_ID", "someone")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	b := openOn(t, "&region=eu-north-1&sse=aws:kms&sse-kms-key-id=alias/k", func(w http.ResponseWriter, r *http.Request) {
		for name, want := range map[string]string{
			"If-Match":                     "old",
			"Expect":                       "",
			"X-Amz-Checksum-Crc32":         "",
			"X-Amz-Content-Sha256":         "UNSIGNED-PAYLOAD",
			"X-Amz-Server-Side-Encryption": "aws:kms",
			"X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id": "alias/k",
		} {
			if got := r.Header.Get(name); got != want {
				t.Errorf("%s is %q, want %q", name, got, want)
			}
		}
		signature := r.Header.Get("Authorization")
		if r.URL.Path != "/name/some/prefix/x" || !strings.Contains(signature, "=someone/") || !strings.Contains(signature, "/eu-north-1/") {
			t.Errorf("%s was signed %s", r.URL, signature)
		}
		io.Copy(io.Discard, r.Body)
		w.Header().Set("ETag", `"new"`)
	})
	if etag, err := b.Put(t.Context(), "x", make([]byte, 4<<20), bucket.Condition{ETag: "old"}); etag != "new" {
		t.Fatalf("got %q, %v", etag, err)
	}
}

func TestAnEndpointWithoutCredentialsLeavesTheMetadataServiceAlone(t *testing.T) {
	clearAWSEnvironment(t)
	metadata := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("it was asked") }))
	defer metadata.Close()
	t.Setenv("AWS_EC2_METADATA_SERVICE_ENDPOINT", metadata.URL)
	if err := openOn(t, "", func(http.ResponseWriter, *http.Request) {}).Delete(t.Context(), "x"); err != nil {
		t.Fatal(err)
	}
}

func TestAnUnknownOutcomeIsOneAttemptAndNoFailedCondition(t *testing.T) {
	t.Setenv("AWS_MAX_ATTEMPTS", "5")
	for status, code := range map[int]string{409: "ConditionalRequestConflict", 500: "InternalError", 503: "SlowDown", 200: "NoETag"} {
		var attempts atomic.Int32
		b := openOn(t, "", func(w http.ResponseWriter, _ *http.Request) {
			attempts.Add(1)
			w.WriteHeader(status)
			fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
		})
		_, err := b.Put(t.Context(), "x", []byte("x"), bucket.Condition{Absent: true})
		if err == nil || errors.Is(err, bucket.ErrConditionFailed) || attempts.Load() != 1 {
			t.Errorf("%d: got %v after %d attempts", status, err, attempts.Load())
		}
	}
}

func TestATruncatedGetIsAnError(t *testing.T) {
	b := openOn(t, "", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", "10")
		w.Header().Set("ETag", `"e"`)
		io.WriteString(w, "01234")
	})
	if data, _, err := b.Get(t.Context(), "x"); err == nil {
		t.Errorf("got %q", data)
	}
	if data, err := b.GetRange(t.Context(), "x", 0, 10); err == nil {
		t.Errorf("got the range %q", data)
	}
}

func TestARangeIsCutFromAWholeObject(t *testing.T) {
	b := openOn(t, "", func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "0123456789") })
	if data, err := b.GetRange(t.Context(), "x", 3, 2); string(data) != "34" {
		t.Fatalf("got %q, %v", data, err)
	}
}

// expiring returns a guarded context, and the switch that makes its guard object.
func expiring(ctx context.Context) (context.Context, *atomic.Bool) {
	expired := new(atomic.Bool)
	return bucket.WithGuard(ctx, func() error {
		if expired.Load() {
			return errExpired
		}
		return nil
	}), expired
}

func TestALeaseThatExpiresWhileDiallingSendsNothing(t *testing.T) {
	b := openOn(t, "", func(_ http.ResponseWriter, r *http.Request) { t.Errorf("%s arrived", r.Method) })
	ctx, expired := expiring(t.Context())
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{ConnectDone: func(_, _ string, _ error) { expired.Store(true) }})
	if err := b.Delete(ctx, "x"); !errors.Is(err, errExpired) {
		t.Fatalf("got %v", err)
	}
}

func TestALeaseThatExpiresDuringAnUploadCutsItShort(t *testing.T) {
	ctx, expired := expiring(t.Context())
	received := make(chan error, 1)
	b := openOn(t, "", func(_ http.ResponseWriter, r *http.Request) {
		expired.Store(true)
		_, err := io.Copy(io.Discard, r.Body)
		received <- err
	})
	// More than the sockets can buffer.
	if _, err := b.Put(ctx, "x", make([]byte, 128<<20), bucket.Condition{}); !errors.Is(err, errExpired) {
		t.Errorf("got %v", err)
	}
	if <-received == nil {
		t.Error("the whole body arrived")
	}
}

func TestNoRequestForAnObjectHasALimitOnItsWholeLength(t *testing.T) {
	s, err := open(t.Context(), "s3://name?endpoint=http://127.0.0.1:1")
	if err != nil {
		t.Fatal(err)
	}
	if limit := s.client.Options().HTTPClient.(*http.Client).Timeout; limit != 0 {
		t.Errorf("a request may take only %v", limit)
	}
}

func TestBadURLsAreRefusedWithoutRepeatingSecrets(t *testing.T) {
	for _, url := range []string{
		"", "name/prefix", "gs://name", "s3:///prefix", "s3://host:9000/name", "s3://id:hunter2@name", "s3://name/a#b",
		"s3://name?endpoint=host:9000", "s3://name?endpont=http://host", "s3://name?sse=yes",
		"s3://name?sse-kms-key-id=k", "s3://name?path-style=maybe", "s3://name?a;b",
	} {
		if _, err := Open(t.Context(), url); err == nil || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%q: got %v", url, err)
		}
	}
}

func FuzzParseLocation(f *testing.F) {
	f.Add("s3://name//a/b//?endpoint=http://host:1&sse=AES256")
	f.Fuzz(func(t *testing.T, url string) {
		l, err := parseLocation(url)
		if err == nil && (l.Bucket == "" || strings.HasPrefix(l.Prefix, "/") || l.Prefix != "" && !strings.HasSuffix(l.Prefix, "/")) {
			t.Fatalf("%q gave %+v", url, l)
		}
	})
}

// A listing that lacks objects lets a node found a cluster over them, and hides a rollback.
func TestOnlyAWholeListingPassesForOne(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "none")
	for body, whole := range map[string]bool{
		"":                                       false,
		`<?xml version="1.0" encoding="UTF-8"?>`: false,
		"<html><body>Down for maintenance</body></html>":                        false,
		"<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>":  false,
		"<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>a":    false,
		"<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>": true,
	} {
		b := openOn(t, "", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, body) })
		if listed, err := b.List(t.Context(), ""); whole != (err == nil) {
			t.Errorf("the answer %q gives %d objects, and the error %v", body, len(listed), err)
		}
	}
}

func TestALongListingGoesOnFromAPageThatFailed(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "none")
	const pages = 6
	for broken, whole := range map[int]bool{-1: true, 3: false} {
		var requests atomic.Int64
		b := openOn(t, "", func(w http.ResponseWriter, r *http.Request) {
			token := r.URL.Query().Get("continuation-token")
			if requests.Add(1)%3 == 0 || len(token) == broken {
				w.WriteHeader(http.StatusInternalServerError)
				return
			}
			fmt.Fprintf(w, "<ListBucketResult><IsTruncated>%t</IsTruncated><NextContinuationToken>%sx</NextContinuationToken>"+
				"<Contents><Key>some/prefix/%d</Key></Contents></ListBucketResult>", len(token)+1 < pages, token, len(token))
		})
		if listed, err := b.List(t.Context(), ""); whole != (err == nil) || whole && len(listed) != pages {
			t.Errorf("while page %d always fails, there are %v, and the error %v", broken, listed, err)
		}
	}
}

func TestCredentialsWithACharacterThatDoesNotShowAreNamedAsTheCause(t *testing.T) {
	clearAWSEnvironment(t)
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	file := t.TempDir() + "/credentials"
	if err := os.WriteFile(file, []byte("\ufeff[default]\naws_access_key_id = a\naws_secret_access_key = b\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
	b := openOn(t, "", func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) })
	if err := b.Delete(t.Context(), "x"); !errors.Is(err, bucket.ErrDenied) || !strings.Contains(err.Error(), "byte order mark") {
		t.Errorf("with a mark before the file: %v", err)
	}
	t.Setenv("AWS_SECRET_ACCESS_KEY", "hush\n")
	_, err := Open(t.Context(), "s3://name/prefix?endpoint=http://127.0.0.1:1")
	if err == nil || !strings.Contains(err.Error(), `AWS_SECRET_ACCESS_KEY ends with '\n'`) || strings.Contains(err.Error(), "hush") {
		t.Errorf("with a newline after the key: %v", err)
	}
}
