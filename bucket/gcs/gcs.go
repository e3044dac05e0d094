// Package gcs is the bucket on Google Cloud Storage, whose S3 endpoint ignores conditions.
// An object's generation is its ETag.
//
// It uses Google's generated client for the JSON API, which repeats no request. The larger library that wraps
// that client would add 30 MB to the program, for features that must be off here: see journal/592-three-clouds.md.
package gcs

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"cloud.google.com/go/auth"
	"cloud.google.com/go/auth/credentials"
	"cloud.google.com/go/auth/httptransport"
	"google.golang.org/api/googleapi"
	"google.golang.org/api/option"
	"google.golang.org/api/storage/v1"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/internal/remote"
)

const defaultEndpoint = "https://storage.googleapis.com"

// A store implements [remote.API].
type store struct {
	bucket  string
	objects atomic.Pointer[storage.ObjectsService]
	connect func() (*storage.ObjectsService, *auth.Credentials, error) // with credentials that it finds anew, if it needs any
}

// Open returns the bucket that a URL of the form gs://BUCKET/PREFIX names. It sends the store no request.
// Credentials are Google's application default credentials. The parameter endpoint, or else STORAGE_EMULATOR_HOST,
// names another server than Google's. One that is reached by plain HTTP is sent no credentials.
func Open(ctx context.Context, url string) (bucket.Bucket, error) {
	l, err := remote.Parse(url, "gs")
	if err != nil {
		return nil, fmt.Errorf("bucket URL: %w", err)
	}
	endpoint := cmp.Or(l.Endpoint, os.Getenv("STORAGE_EMULATOR_HOST"), defaultEndpoint)
	if !strings.Contains(endpoint, "://") {
		endpoint = "http://" + endpoint
	}
	client := remote.Client(ctx, nil)
	s := &store{bucket: l.Bucket, connect: func() (*storage.ObjectsService, *auth.Credentials, error) { return connect(ctx, endpoint, *client) }}
	objects, _, err := s.connect()
	if err != nil {
		return nil, err
	}
	s.objects.Store(objects)
	return remote.New(l, endpoint, s), nil
}

func connect(ctx context.Context, endpoint string, client http.Client) (_ *storage.ObjectsService, found *auth.Credentials, err error) {
	if strings.HasPrefix(strings.ToLower(endpoint), "https:") {
		found, err = credentials.DetectDefault(&credentials.DetectOptions{
			Scopes: []string{storage.DevstorageReadWriteScope}, Client: &http.Client{Timeout: remote.StallTimeout},
		})
		if err == nil {
			err = httptransport.AddAuthorizationMiddleware(&client, found)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("find Google's credentials, as in GOOGLE_APPLICATION_CREDENTIALS: %w", err)
		}
	}
	service, err := storage.NewService(ctx, option.WithHTTPClient(&client), option.WithTelemetryDisabled(),
		option.WithEndpoint(strings.TrimSuffix(strings.TrimRight(endpoint, "/"), "/storage/v1")+"/storage/v1/"))
	if err != nil {
		return nil, nil, err
	}
	return service.Objects, found, nil
}

func (s *store) Refetch() {
	ctx, cancel := context.WithTimeout(context.Background(), remote.StallTimeout)
	defer cancel()
	objects, found, err := s.connect()
	if err == nil && found != nil { // the token in use may be good for all but one kind of request, and its source down
		_, err = found.Token(ctx)
	}
	if err == nil {
		s.objects.Store(objects)
	}
}

func (s *store) Get(ctx context.Context, key string, offset, length int64) (remote.Download, error) {
	call := s.objects.Load().Get(s.bucket, key).Context(ctx)
	if length > 0 {
		call.Header().Set("Range", remote.RangeHeader(offset, length))
	}
	response, err := call.Download()
	if err != nil {
		return remote.Download{}, translate(err, bucket.ErrNotFound)
	}
	return remote.Download{
		Body: response.Body, Bytes: &response.ContentLength,
		ETag: response.Header.Get("X-Goog-Generation"), Partial: response.StatusCode == http.StatusPartialContent,
	}, nil
}

func (s *store) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	// With no chunks the upload is one request.
	call := s.objects.Load().Insert(s.bucket, &storage.Object{Name: key, Crc32c: remote.CRC32C(data)}).Context(ctx).Fields("generation").
		Media(bytes.NewReader(data), googleapi.ChunkSize(0), googleapi.ContentType("application/octet-stream"))
	missing := bucket.ErrNoBucket
	if cond.ETag != "" {
		generation, err := strconv.ParseInt(cond.ETag, 10, 64)
		if err != nil || generation <= 0 || cond.Absent {
			return "", bucket.ErrConditionFailed // no object could meet it
		}
		call, missing = call.IfGenerationMatch(generation), bucket.ErrNotFound
	} else if cond.Absent {
		call = call.IfGenerationMatch(0)
	}
	stored, err := call.Do()
	if err != nil {
		return "", translate(err, missing)
	}
	return etag(stored), nil
}

func (s *store) List(ctx context.Context, q remote.Query) (page remote.Page, _ error) {
	call := s.objects.Load().List(s.bucket).Prefix(q.Prefix).Fields("kind,nextPageToken,items(name,size,generation,timeCreated)").Context(ctx)
	if q.Token != "" {
		call.PageToken(q.Token)
	}
	out, err := call.Do()
	if err != nil {
		return page, translate(err, bucket.ErrNoBucket)
	}
	if out.Kind != "storage#objects" {
		return page, remote.ErrNoListing
	}
	for _, o := range out.Items {
		// This is the generation's time. The other one changes with its metadata.
		created, err := time.Parse(time.RFC3339, o.TimeCreated)
		if err != nil {
			return page, err
		}
		page.Objects = append(page.Objects, bucket.Object{Name: o.Name, Bytes: int64(o.Size), Modified: created, ETag: etag(o)})
	}
	page.Next = out.NextPageToken
	return page, nil
}

func (s *store) Delete(ctx context.Context, key string) error {
	return translate(s.objects.Load().Delete(s.bucket, key).Context(ctx).Do(), bucket.ErrNotFound)
}

func etag(o *storage.Object) string {
	if o.Generation <= 0 {
		return ""
	}
	return strconv.FormatInt(o.Generation, 10)
}

// translate makes a [remote.Refusal] of an error that GCS has reported. Only the request tells what a 404 means.
func translate(err, missing error) error {
	reported, ok := errors.AsType[*googleapi.Error](err)
	if !ok {
		return err
	}
	r := &remote.Refusal{Status: reported.Code, Header: reported.Header, Message: cmp.Or(reported.Message, strings.TrimSpace(reported.Body))}
	if len(reported.Errors) > 0 {
		r.Code = reported.Errors[0].Reason
	}
	switch r.Status {
	case http.StatusNotFound:
		// A listing confirms that an object is missing, and nothing confirms that of the bucket. So that takes an answer in GCS's own form.
		if missing != bucket.ErrNoBucket || reported.Message != "" {
			r.Meaning = missing
		}
	case http.StatusPreconditionFailed:
		r.Meaning = bucket.ErrConditionFailed
	case http.StatusConflict:
		r.Meaning = bucket.ErrConflict
	}
	return r
}
