// Package s3 is the bucket on Amazon S3, or on any store that speaks its API.
//
// It keeps the SDK for what is hard to get right (credentials, signing,
// endpoints) and turns off its retries: a conditional put that is retried in
// secret reports failure after it has succeeded, and outlives the leader lease.
package s3

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials/ec2rolecreds"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"

	"github.com/cairn-kv/cairn/bucket"
)

const (
	defaultRegion = "us-east-1"
	// objectBytesMax is the most that one put can store, so no object of ours is larger.
	objectBytesMax = 5 << 30
)

type store struct {
	location
	client *s3.Client
}

// Open returns the bucket that a URL of the form s3://BUCKET/PREFIX names. It
// sends no request: [bucket.Probe] finds out whether the bucket is usable.
// Credentials come from the usual AWS chain, and are renewed in the background until ctx ends.
// The URL's parameters are:
//
//	endpoint        the address of a store other than AWS's, such as http://127.0.0.1:9000
//	path-style      false if that store wants the bucket in the host name
//	region          overrides AWS_REGION and the AWS profile; the last resort is us-east-1
//	sse             server-side encryption for every put, such as AES256 or aws:kms
//	sse-kms-key-id  the key for aws:kms
func Open(ctx context.Context, url string) (bucket.Bucket, error) {
	l, err := parseLocation(url)
	if err != nil {
		return nil, fmt.Errorf("bucket URL: %w", err)
	}
	// The SDK fetches credentials with this client too, and does not pass through our transport.
	pool := newPool().WithTimeout(stallTimeout)
	load := func(ctx context.Context) (aws.Config, error) {
		return config.LoadDefaultConfig(ctx, config.WithRegion(l.region), config.WithDefaultRegion(defaultRegion), config.WithHTTPClient(pool),
			config.WithCredentialsCacheOptions(func(o *aws.CredentialsCacheOptions) { o.ExpiryWindow = 0 })) // a renewer needs the true expiry
	}
	shared, err := load(ctx)
	if err != nil {
		return nil, fmt.Errorf("load AWS configuration: %w", err)
	}
	renew := func(o *s3.Options) { o.Credentials = renewing(ctx, o.Credentials, load) }
	return &store{l, s3.NewFromConfig(shared, l.configure, renew)}, nil
}

func (l location) configure(o *s3.Options) {
	o.Retryer, o.RetryMaxAttempts = aws.NopRetryer{}, 0
	if pool, ok := o.HTTPClient.(*awshttp.BuildableClient); ok {
		o.HTTPClient = pool.WithTimeout(0) // an object may take any time, as long as it moves
	}
	o.HTTPClient = transport{o.HTTPClient, stallTimeout}
	// Not every store knows the SDK's checksums. Put sends the oldest kind, and what we read carries its own.
	o.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
	o.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
	o.APIOptions = append(o.APIOptions, v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware)
	o.ContinueHeaderThresholdBytes = -1 // "Expect: 100-continue" costs a round trip

	endpoint := cmp.Or(l.endpoint, aws.ToString(o.BaseEndpoint))
	if endpoint == "" {
		return
	}
	o.BaseEndpoint, o.UsePathStyle = &endpoint, l.pathStyle
	// The chain ends at EC2's metadata service, which takes seconds to prove
	// absent, and whose credentials are of no use outside AWS.
	if aws.IsCredentialsProvider(o.Credentials, (*ec2rolecreds.Provider)(nil)) && !strings.Contains(endpoint, ".amazonaws.com") {
		o.Credentials = aws.AnonymousCredentials{}
	}
}

func (s *store) Get(ctx context.Context, name string) ([]byte, string, error) {
	out, data, err := s.get(ctx, name, nil)
	if err != nil {
		return nil, "", s.wrap("get", name, err)
	}
	etag, err := unquote(out.ETag)
	return data, etag, s.wrap("get", name, err)
}

func (s *store) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if offset < 0 || length <= 0 {
		return nil, s.wrap("get", name, fmt.Errorf("bad range of %d bytes from %d", length, offset))
	}
	last := offset + min(length, math.MaxInt64-offset) - 1
	out, data, err := s.get(ctx, name, new(fmt.Sprintf("bytes=%d-%d", offset, last)))
	switch {
	case code(err) == "InvalidRange": // it starts beyond the end
		return nil, nil
	case err != nil:
		return nil, s.wrap("get", name, err)
	case out.ContentRange == nil: // HTTP lets a server send the whole object instead
		data = data[min(offset, int64(len(data))):]
	}
	return data[:min(length, int64(len(data)))], nil
}

func (s *store) get(ctx context.Context, name string, byteRange *string) (*s3.GetObjectOutput, []byte, error) {
	out, err := s.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &s.bucket, Key: s.key(name), Range: byteRange})
	if err != nil {
		return nil, nil, err
	}
	defer out.Body.Close()
	if out.ContentLength == nil || *out.ContentLength < 0 || *out.ContentLength > objectBytesMax {
		return nil, nil, errors.New("the answer has no plausible Content-Length")
	}
	data := bucket.Buffer(ctx, *out.ContentLength)
	_, err = io.ReadFull(out.Body, data)
	return out, data, err
}

func (s *store) Put(ctx context.Context, name string, data []byte, cond bucket.Condition) (string, error) {
	in := &s3.PutObjectInput{Bucket: &s.bucket, Key: s.key(name), Body: bytes.NewReader(data), ServerSideEncryption: s.encryption}
	// A put that is acknowledged may be the only copy of a write, so the store must refuse bytes that changed on the way.
	sum := md5.Sum(data)
	in.ContentMD5 = new(base64.StdEncoding.EncodeToString(sum[:]))
	if s.kmsKey != "" {
		in.SSEKMSKeyId = &s.kmsKey
	}
	if cond.Absent {
		in.IfNoneMatch = new("*")
	}
	if cond.ETag != "" {
		in.IfMatch = &cond.ETag // without quotes: S3 takes either form, and Ceph only this
	}
	out, err := s.client.PutObject(ctx, in)
	// A 409 is not among these. It says that a rival was in progress, and the
	// rival may yet fail.
	if c := code(err); c == "PreconditionFailed" || c == "NoSuchKey" && cond.ETag != "" {
		err = bucket.ErrConditionFailed
	}
	if err != nil {
		return "", s.wrap("put", name, err)
	}
	etag, err := unquote(out.ETag)
	return etag, s.wrap("put", name, err)
}

func (s *store) List(ctx context.Context, prefix string) ([]bucket.Object, error) {
	var list []bucket.Object
	pages := s3.NewListObjectsV2Paginator(s.client, &s3.ListObjectsV2Input{Bucket: &s.bucket, Prefix: s.key(prefix)})
	for pages.HasMorePages() {
		page, err := pages.NextPage(ctx)
		// The SDK takes an empty body, or any XML at all, for the last page of a listing.
		if err == nil && (page.IsTruncated == nil || *page.IsTruncated && aws.ToString(page.NextContinuationToken) == "") {
			err = errors.New("the answer says neither that the listing is whole nor where it goes on")
		}
		if err != nil {
			return nil, s.wrap("list", prefix, err)
		}
		for _, o := range page.Contents {
			name := strings.TrimPrefix(aws.ToString(o.Key), s.prefix)
			etag, _ := unquote(o.ETag) // a listing may lack it
			list = append(list, bucket.Object{Name: name, Bytes: aws.ToInt64(o.Size), Modified: aws.ToTime(o.LastModified), ETag: etag})
		}
	}
	// Stores built on directories list in another order.
	slices.SortFunc(list, func(a, b bucket.Object) int { return strings.Compare(a.Name, b.Name) })
	return list, nil
}

func (s *store) Delete(ctx context.Context, name string) error {
	_, err := s.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &s.bucket, Key: s.key(name)})
	if code(err) == "NoSuchKey" {
		return nil
	}
	return s.wrap("delete", name, err)
}

func (s *store) key(name string) *string { return new(s.prefix + name) }

// unquote refuses an empty ETag, which would make the next put unconditional.
func unquote(header *string) (string, error) {
	etag := strings.Trim(aws.ToString(header), `"`)
	if etag == "" {
		return "", errors.New("the answer has no ETag")
	}
	return etag, nil
}

// code returns S3's name for an error that S3 reported, and otherwise "".
func code(err error) string {
	if reported, ok := errors.AsType[smithy.APIError](err); ok {
		return reported.ErrorCode()
	}
	return ""
}

// wrap names the object, and translates to package bucket's errors.
func (s *store) wrap(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	switch code(err) {
	case "NoSuchKey":
		err = bucket.ErrNotFound
	case "NoSuchBucket":
		err = bucket.ErrNoBucket
	}
	if sdk, ok := errors.AsType[*smithy.OperationError](err); ok {
		err = sdk.Err // its own text repeats the operation
	}
	return fmt.Errorf("%s s3://%s/%s%s: %w", operation, s.bucket, s.prefix, name, err)
}
