// Package s3 is the bucket on Amazon S3, or on any store that speaks its API.
//
// It keeps the SDK for what is hard to get right (credentials, signing,
// endpoints) and turns off its retries: a conditional put that is retried in
// secret reports failure after it has succeeded, and outlives the leader lease.
package s3

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials/ec2rolecreds"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/internal/remote"
	"github.com/cairn-kv/cairn/internal/base/stray"
)

const defaultRegion = "us-east-1"

// A store implements [remote.API].
type store struct {
	location
	client  *s3.Client
	dialect *dialect
	*remote.Versioning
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
	s, err := open(ctx, url)
	if err != nil {
		return nil, err
	}
	return remote.New(s.Location, aws.ToString(s.client.Options().BaseEndpoint), s), nil
}

func open(ctx context.Context, url string) (*store, error) {
	l, err := parseLocation(url)
	if err != nil {
		return nil, fmt.Errorf("bucket URL: %w", err)
	}
	for _, variable := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN", "AWS_REGION", "AWS_PROFILE"} {
		if err := stray.Check(variable, os.Getenv(variable)); err != nil {
			return nil, err
		}
	}
	// The SDK fetches credentials with this client, to which it adds AWS_CA_BUNDLE.
	pool := awshttp.NewBuildableClient().WithTimeout(remote.StallTimeout)
	load := func(ctx context.Context) (aws.Config, error) {
		return config.LoadDefaultConfig(ctx, config.WithRegion(l.region), config.WithDefaultRegion(defaultRegion), config.WithHTTPClient(pool),
			config.WithCredentialsCacheOptions(func(o *aws.CredentialsCacheOptions) { o.ExpiryWindow = 0 })) // a renewer needs the true expiry
	}
	shared, err := load(ctx)
	if err != nil {
		return nil, fmt.Errorf("load AWS configuration: %w", err)
	}
	bind := func(o *s3.Options) {
		o.HTTPClient = remote.Client(ctx, o.HTTPClient.(*awshttp.BuildableClient).GetTransport())
		o.Credentials = renewing(ctx, o.Credentials, load)
	}
	return &store{l, s3.NewFromConfig(shared, l.configure, bind), newDialect(), &remote.Versioning{Life: ctx}}, nil
}

func (l location) configure(o *s3.Options) {
	o.Retryer, o.RetryMaxAttempts = aws.NopRetryer{}, 0
	// Not every store knows the SDK's checksums. Put chooses its own, and what we read carries one.
	o.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
	o.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
	o.APIOptions = append(o.APIOptions, v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware)
	o.ContinueHeaderThresholdBytes = -1 // "Expect: 100-continue" costs a round trip

	endpoint := cmp.Or(l.Endpoint, aws.ToString(o.BaseEndpoint))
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

func (s *store) Get(ctx context.Context, key string, offset, length int64) (remote.Download, error) {
	in := &s3.GetObjectInput{Bucket: &s.Bucket, Key: &key}
	if length > 0 {
		in.Range = new(remote.RangeHeader(offset, length))
	}
	out, err := s.client.GetObject(ctx, in)
	if err != nil {
		return remote.Download{}, s.translate(err)
	}
	return remote.Download{Body: out.Body, Bytes: out.ContentLength, ETag: unquote(out.ETag), Partial: out.ContentRange != nil}, nil
}

func (s *store) List(ctx context.Context, q remote.Query) (page remote.Page, _ error) {
	in := &s3.ListObjectsV2Input{Bucket: &s.Bucket, Prefix: &q.Prefix}
	if q.Token != "" {
		in.ContinuationToken = &q.Token
	}
	if q.Shallow {
		in.Delimiter = new("/")
	}
	out, err := s.client.ListObjectsV2(ctx, in)
	if err = s.translate(err); malformed(err) && q.Prefix != "" && !strings.HasSuffix(q.Prefix, "/") {
		return page, fmt.Errorf("%w: %w", remote.ErrWholeFolders, err)
	} else if err != nil {
		return page, err
	}
	// The SDK takes an empty body, or any XML at all, for the last page of a listing.
	if out.IsTruncated == nil || *out.IsTruncated && aws.ToString(out.NextContinuationToken) == "" {
		return page, remote.ErrNoListing
	}
	for _, o := range out.Contents {
		page.Objects = append(page.Objects, bucket.Object{Name: aws.ToString(o.Key), Bytes: aws.ToInt64(o.Size), Modified: aws.ToTime(o.LastModified), ETag: unquote(o.ETag)})
	}
	if *out.IsTruncated {
		page.Next = *out.NextContinuationToken
	}
	return page, nil
}

func (s *store) Refetch() {
	if r, ok := s.client.Options().Credentials.(*renewer); ok {
		r.renewNow()
	}
}

func (s *store) Delete(ctx context.Context, key string) error {
	_, err := s.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &s.Bucket, Key: &key})
	return s.translate(err)
}

func unquote(etag *string) string { return strings.Trim(aws.ToString(etag), `"`) }

var meanings = map[string]error{
	"NoSuchKey":                  bucket.ErrNotFound,
	"NoSuchBucket":               bucket.ErrNoBucket,
	"PreconditionFailed":         bucket.ErrConditionFailed,
	"ConditionalRequestConflict": bucket.ErrConflict,
	"OperationAborted":           bucket.ErrConflict,
	"SlowDown":                   bucket.ErrThrottled,
	"SlowDownRead":               bucket.ErrThrottled,
	"SlowDownWrite":              bucket.ErrThrottled,
	"InvalidToken":               bucket.ErrDenied,
	"TokenRefreshRequired":       bucket.ErrDenied,
	"ExpiredToken":               bucket.ErrDenied,
}

// translate makes a [remote.Refusal] of an error that S3 has reported.
func (s *store) translate(err error) error {
	sdk, ok := errors.AsType[*smithy.OperationError](err)
	if !ok {
		return err
	}
	// What failed may be a request for credentials, whose status says nothing of the store.
	response, answered := errors.AsType[*awshttp.ResponseError](sdk.Err)
	reported, named := errors.AsType[smithy.APIError](sdk.Err)
	if _, nested := errors.AsType[*smithy.OperationError](sdk.Err); nested || !answered || !named {
		return sdk.Err // the outer text repeats the operation
	}
	r := &remote.Refusal{Status: response.HTTPStatusCode(), Header: response.Response.Header, Code: reported.ErrorCode(), Message: reported.ErrorMessage()}
	if id := response.ServiceRequestID(); id != "" {
		r.Message += " (request " + id + ")"
	}
	r.Meaning = meanings[r.Code]
	if r.Status == http.StatusForbidden && s.client.Options().Credentials == nil { // which is how the SDK keeps anonymous ones
		r.Message = "the request was not signed, since no credentials were found; AWS's files must not begin with a byte order mark. " + r.Message
	}
	used, right := s.client.Options().Region, r.Header.Get("X-Amz-Bucket-Region")
	misdirected := r.Status/100 == 3 || r.Code == "AuthorizationHeaderMalformed" || r.Code == "IllegalLocationConstraintException"
	if misdirected && right != "" && right != used {
		r.Meaning = fmt.Errorf("%w in region %s: it is in %.40s, so add region=%.40s to the URL's parameters", bucket.ErrNoBucket, used, right, right)
	}
	return r
}
