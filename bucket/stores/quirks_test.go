package stores_test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/internal/remote"
	"github.com/cairn-kv/cairn/bucket/stores"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/internal/tool/emulator/emulatortest"
)

// These tests meet the ways in which real S3 stores differ, as the emulator imitates them.

var always, absent = bucket.Condition{}, bucket.Condition{Absent: true}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func quirky(t *testing.T, quirks emulator.Quirks) (*emulatortest.Emulator, bucket.Bucket) {
	e := emulatortest.Start(t, emulator.Settings{Quirks: quirks})
	return e, must(stores.Open(t.Context(), e.URL("p")))
}

func wantError(t *testing.T, err, want error, says string) {
	t.Helper()
	if err == nil || want != nil && !errors.Is(err, want) || !strings.Contains(err.Error(), says) {
		t.Errorf("got %v, want %v and %q", err, want, says)
	}
}

func TestTheProbePassesWhateverFormAndPaceAStoreWants(t *testing.T) {
	for name, quirks := range map[string]emulator.Quirks{
		"one write a second": {NameInterval: emulator.Exactly(time.Second)},
		"409 for every race": {Conflicts: true},
		"passing 404s":       {FalseMissRate: 0.1},
		"directory bucket":   {Directory: true},
		"no CRC":             {Checksums: emulator.ChecksumsMD5Only, Quotes: emulator.QuotesRequired},
		"quotes":             {Quotes: emulator.QuotesRequired},
		"no quotes":          {Quotes: emulator.QuotesUnmatched},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := emulatortest.Start(t, emulator.Settings{Latency: emulator.Span{Min: 50 * time.Millisecond, Max: 80 * time.Millisecond}, Quirks: quirks})
			if err := bucket.Probe(t.Context(), must(stores.Open(t.Context(), e.URL("p")))); err != nil {
				t.Error(err)
			}
			if left := must(e.Counters(t.Context())).StoredBytes; left != 0 {
				t.Errorf("%d bytes are left", left)
			}
		})
	}
}

func TestTheProbeRefusesAStoreThatRecreatesWhatWasDeleted(t *testing.T) {
	e := emulatortest.Start(t, emulator.Settings{Conditions: emulator.ConditionsRecreate})
	b := must(stores.Open(t.Context(), e.URL("p")))
	wantError(t, bucket.Probe(t.Context(), b), bucket.ErrUnsafe, "MinIO")
	if left := must(b.List(t.Context(), "")); len(left) > 0 {
		t.Errorf("left %v", left)
	}
}

func TestAnObjectIsMissingOnlyIfAListingAgrees(t *testing.T) {
	ctx := t.Context()
	for _, directory := range []bool{false, true} {
		e, b := quirky(t, emulator.Quirks{FalseMissRate: 1, Directory: directory})
		match := bucket.Condition{ETag: must(b.Put(ctx, "head", []byte("x"), absent))}
		must(b.Put(ctx, "head.old", []byte("x"), absent))
		try := func() [3]error {
			_, _, get := b.Get(ctx, "head")
			_, part := b.GetRange(ctx, "head", 0, 1)
			_, put := b.Put(ctx, "head", []byte("y"), match)
			return [...]error{get, part, put}
		}
		wantUnknown := func(why string) {
			for _, err := range try() {
				if err == nil || errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrConditionFailed) {
					t.Errorf("%s: got %v", why, err)
				}
			}
		}
		wantUnknown("the head is listed")
		must(0, b.Delete(ctx, "head"))
		for i, want := range []error{bucket.ErrNotFound, bucket.ErrNotFound, bucket.ErrConditionFailed} {
			wantError(t, try()[i], want, "")
		}
		must(0, e.Set(ctx, emulator.Settings{Quirks: emulator.Quirks{Deny: emulator.List}}))
		wantUnknown("there is no listing")
	}
}

func TestPutsSettleOnTheCheapestChecksumThatTheStoreTests(t *testing.T) {
	for _, c := range []struct {
		quirks       emulator.Quirks
		small, large string // only a large put tries whether the store tests a CRC
	}{
		{emulator.Quirks{}, "md5crc", "crc"},
		{emulator.Quirks{Directory: true}, "crc", "crc"},
		{emulator.Quirks{Quotes: emulator.QuotesRequired}, "md5crc", "crc"},
		{emulator.Quirks{Checksums: emulator.ChecksumsOld}, "md5", "md5"},
		{emulator.Quirks{Checksums: emulator.ChecksumsMD5Only}, "md5", "md5"},
	} {
		for size, want := range map[int]string{100: c.small, 1 << 20: c.large} {
			e, _ := quirky(t, c.quirks)
			var sent atomic.Value
			var puts atomic.Int32
			proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(e.Endpoint)))
			front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				puts.Add(1)
				sent.Store(strings.Repeat("md5", len(r.Header["Content-Md5"])) + strings.Repeat("crc", len(r.Header["X-Amz-Checksum-Crc32c"])))
				proxy.ServeHTTP(w, r)
			}))
			defer front.Close()
			ctx, data := t.Context(), make([]byte, size)
			b := must(stores.Open(ctx, "s3://cairn?endpoint="+front.URL))
			_, err := b.Put(remote.WithGarbling(ctx, 50), "x", data, always)
			wantError(t, err, nil, "BadDigest")
			etag := must(b.Put(ctx, "x", data, bucket.Condition{ETag: must(b.Put(ctx, "x", nil, absent))}))
			puts.Store(0)
			_, err = b.Put(remote.WithGarbling(ctx, 50), "x", data, bucket.Condition{ETag: etag})
			wantError(t, err, nil, "BadDigest")
			if sent.Load() != want || puts.Load() != 1 {
				t.Errorf("%+v: a put of %d bytes took %d requests, with %q; want one with %q", c.quirks, size, puts.Load(), sent.Load(), want)
			}
		}
	}
}

func TestAWrongRegionARedirectAndAMissingRightAreNamed(t *testing.T) {
	elsewhere := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the redirect was followed") }))
	defer elsewhere.Close()
	for _, c := range []struct {
		quirks emulator.Quirks
		want   error
		says   string
	}{
		{emulator.Quirks{Region: "eu-north-1"}, bucket.ErrNoBucket, "add region=eu-north-1"},
		{emulator.Quirks{Redirect: elsewhere.URL}, nil, `redirects to "` + elsewhere.URL},
	} {
		_, b := quirky(t, c.quirks)
		_, _, err := b.Get(t.Context(), "x")
		wantError(t, err, c.want, c.says)
		_, err = b.Put(t.Context(), "x", []byte("x"), always)
		wantError(t, err, c.want, c.says)
	}
	e, _ := quirky(t, emulator.Quirks{Region: "eu-north-1", Deny: emulator.Delete})
	b := must(stores.Open(t.Context(), e.URL("p")+"&region=eu-north-1"))
	wantError(t, bucket.CheckRights(t.Context(), b), bucket.ErrDenied, "delete s3://cairn/p/")
}

func TestAfterThrottlingTheNextWriteWaitsAsAsked(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	e, b := quirky(t, emulator.Quirks{NameInterval: emulator.Exactly(time.Hour), RetryAfter: 1})
	must(b.Put(ctx, "x", nil, always))
	for range 2 {
		_, err := b.Put(ctx, "x", nil, always)
		wantError(t, err, bucket.ErrThrottled, "429")
	}
	log := must(e.Log(ctx, time.Time{}))
	if log[2].Start.Sub(log[1].Start) < time.Second {
		t.Errorf("Retry-After was ignored: %+v", log)
	}
	// The guard lies below the wait.
	began, expired := log[2].Start, errors.New("expired")
	_, err := b.Put(bucket.WithGuard(ctx, func() error { return errorIf(time.Since(began) > time.Second, expired) }), "x", nil, always)
	wantError(t, err, expired, "")
}

func TestAThrottledNameIsNotSentEveryCopyOfAPut(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	e, b := quirky(t, emulator.Quirks{NameInterval: emulator.Exactly(time.Second)})
	for err := error(nil); !errors.Is(err, bucket.ErrThrottled); {
		_, err = b.Put(ctx, "head", nil, always)
	}
	var etag string
	must(0, bucket.Patiently(ctx, func() (err error) { etag, err = b.Put(ctx, "head", nil, always); return err }))
	since := time.Now()
	var copies sync.WaitGroup
	var landed atomic.Int32
	for range 8 {
		copies.Go(func() {
			if _, err := b.Put(ctx, "head", []byte("next"), bucket.Condition{ETag: etag}); err == nil {
				landed.Add(1)
			}
		})
	}
	copies.Wait()
	if log := must(e.Log(ctx, since)); landed.Load() != 1 || len(log) > 2 || log[0].Status != http.StatusOK {
		t.Errorf("%d copies landed, of %+v", landed.Load(), log)
	}
}

func TestVersioningIsWarnedOfOnce(t *testing.T) {
	for want, versioning := range []bool{false, true} {
		e, _ := quirky(t, emulator.Quirks{Versioning: versioning})
		var log bytes.Buffer
		b := must(stores.Open(bucket.WithLogger(t.Context(), slog.New(slog.NewTextHandler(&log, nil))), e.URL("p")))
		must(b.Put(t.Context(), "x", nil, always))
		must(b.Put(t.Context(), "x", nil, always))
		if strings.Count(log.String(), "old versions") != want {
			t.Errorf("with versioning %v, the log is %q", versioning, &log)
		}
	}
}

// The token service answers nobody in the last quarter of a token's life, nor just after it.
func TestPutsGoOnThroughTheExpiryOfAWebIdentitysToken(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for a token to expire")
	}
	const life = 6 * time.Second
	e, _ := quirky(t, emulator.Quirks{TokensExpire: true})
	firstExpiry := sync.OnceValue(func() time.Time { return time.Now().Add(life) })
	sts := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if time.Until(firstExpiry()) < life/4 {
			http.Error(w, "down", http.StatusForbidden)
			return
		}
		fmt.Fprintf(w, "<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials><AccessKeyId>a</AccessKeyId><SecretAccessKey>b</SecretAccessKey>"+
			"<SessionToken>%s</SessionToken><Expiration>%[1]s</Expiration></Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>",
			time.Now().Add(life).UTC().Format(time.RFC3339Nano))
	}))
	defer sts.Close()
	token := t.TempDir() + "/token"
	must(0, os.WriteFile(token, []byte("token"), 0o600))
	setenv(t, "AWS_ACCESS_KEY_ID=", "AWS_SECRET_ACCESS_KEY=", "AWS_ENDPOINT_URL_STS="+sts.URL, "AWS_WEB_IDENTITY_TOKEN_FILE="+token, "AWS_ROLE_ARN=arn:aws:iam::1:role/cairn")
	b := must(stores.Open(t.Context(), e.URL("p")))
	for i := 0; i == 0 || time.Since(firstExpiry()) < life/20; i++ {
		if _, err := b.Put(t.Context(), "x", []byte(strconv.Itoa(i)), always); err != nil {
			t.Fatal(err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func TestAStoreThatRepeatsACRCWithoutTestingItKeepsItsMD5(t *testing.T) {
	e, _ := quirky(t, emulator.Quirks{Checksums: emulator.ChecksumsOld})
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(e.Endpoint)))
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header()["X-Amz-Checksum-Crc32c"] = r.Header["X-Amz-Checksum-Crc32c"]
		proxy.ServeHTTP(w, r)
	}))
	defer front.Close()
	ctx := t.Context()
	b := must(stores.Open(ctx, "s3://cairn?endpoint="+front.URL))
	for _, size := range []int{100, 1 << 20, 1 << 20} {
		must(b.Put(ctx, "x", make([]byte, size), always))
		_, err := b.Put(remote.WithGarbling(ctx, 50), "x", make([]byte, size), always)
		wantError(t, err, nil, "BadDigest")
	}
	if left := must(b.List(ctx, "")); len(left) != 1 {
		t.Errorf("left %v", left)
	}
}

func TestADirectoryBucketConfirmsAnAbsenceWithoutListingTheFoldersBesideIt(t *testing.T) {
	e, b := quirky(t, emulator.Quirks{Directory: true})
	ctx := t.Context()
	listedForAMiss := func() int64 {
		before := must(e.Counters(ctx)).Total[emulator.List].Bytes
		_, _, err := b.Get(ctx, "head")
		wantError(t, err, bucket.ErrNotFound, "")
		return must(e.Counters(ctx)).Total[emulator.List].Bytes - before
	}
	must(b.Put(ctx, "chunks/a", nil, always))
	few := listedForAMiss()
	must(b.Put(ctx, "chunks/b", nil, always))
	if more, all := listedForAMiss(), must(b.List(ctx, "chu")); more != few || len(all) != 2 {
		t.Errorf("a miss listed %d bytes and then %d, and a listing has %v", few, more, all)
	}
}
