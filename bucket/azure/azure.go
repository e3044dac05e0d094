// Package azure is the bucket on Azure Blob Storage: a container, whose objects are block blobs.
// It keeps the SDK for credentials and signing, and turns off its retries, as package s3 does.
package azure

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path"
	"regexp"
	"strings"
	"sync/atomic"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/policy"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/streaming"
	"github.com/Azure/azure-sdk-for-go/sdk/azidentity"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blockblob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/internal/remote"
)

// A store implements [remote.API].
type store struct {
	container atomic.Pointer[container.Client]
	connect   func(tryToken bool) (*container.Client, error) // with credentials that it finds anew
	*remote.Versioning
	hasDirectories atomic.Bool // a listing has shown that the account has a hierarchical namespace
}

// Open returns the bucket that a URL of the form azblob://CONTAINER/PREFIX names. It sends no request. The URL's parameters are:
//
//	account   the storage account; overrides AZURE_STORAGE_ACCOUNT
//	endpoint  the account's address, if that is not https://ACCOUNT.blob.core.windows.net
//
// A URL with neither takes all from AZURE_STORAGE_CONNECTION_STRING, if that is set. Otherwise the
// credentials are AZURE_STORAGE_KEY, AZURE_STORAGE_SAS_TOKEN, or else those of Azure's default chain.
func Open(ctx context.Context, url string) (bucket.Bucket, error) {
	l, err := remote.Parse(url, "azblob", "account")
	if err != nil {
		return nil, fmt.Errorf("bucket URL: %w", err)
	}
	transport := remote.Client(ctx, nil)
	s := &store{connect: func(tryToken bool) (*container.Client, error) { return connect(l, transport, tryToken) }, Versioning: &remote.Versioning{Life: ctx}}
	client, err := s.connect(false)
	if err != nil {
		return nil, err
	}
	s.container.Store(client)
	return remote.New(l, client.URL(), s), nil
}

func (s *store) Refetch() {
	if client, err := s.connect(true); err == nil {
		s.container.Store(client)
	}
}

var accountPattern = regexp.MustCompile(`^[a-z0-9]{3,24}$`)

// With tryToken, connect fails if the source of tokens is down. The one in use may be good for all but one kind of request.
func connect(l remote.Location, transport policy.Transporter, tryToken bool) (*container.Client, error) {
	quiet := policy.TelemetryOptions{Disabled: true}
	options := &container.ClientOptions{ClientOptions: azcore.ClientOptions{
		Transport: transport, Retry: policy.RetryOptions{MaxRetries: -1}, Telemetry: quiet,
	}}
	if text := variable("AZURE_STORAGE_CONNECTION_STRING"); text != "" && len(l.Parameters) == 0 {
		client, err := container.NewClientFromConnectionString(text, l.Bucket, options)
		return client, explain("AZURE_STORAGE_CONNECTION_STRING", err)
	}
	account, key := cmp.Or(l.Parameters.Get("account"), variable("AZURE_STORAGE_ACCOUNT")), variable("AZURE_STORAGE_KEY")
	switch {
	case strings.Contains(l.Bucket, "."), account == "" && (l.Endpoint == "" || key != ""):
		return nil, errors.New("bucket URL: want azblob://CONTAINER/PREFIX?account=NAME, or the account in AZURE_STORAGE_ACCOUNT")
	case account != "" && !accountPattern.MatchString(account):
		return nil, errors.New("bucket URL: a storage account's name is 3 to 24 small letters and digits")
	}
	address := strings.TrimRight(cmp.Or(l.Endpoint, "https://"+account+".blob.core.windows.net"), "/") + "/" + l.Bucket
	if key != "" {
		credential, err := container.NewSharedKeyCredential(account, key)
		if err != nil {
			return nil, explain("AZURE_STORAGE_KEY", err)
		}
		return container.NewClientWithSharedKeyCredential(address, credential, options)
	}
	if token := variable("AZURE_STORAGE_SAS_TOKEN"); token != "" {
		return container.NewClientWithNoCredential(address+"?"+strings.TrimPrefix(token, "?"), options)
	}
	if !strings.HasPrefix(strings.ToLower(address), "https:") {
		return nil, errors.New("an endpoint without TLS needs AZURE_STORAGE_KEY or AZURE_STORAGE_SAS_TOKEN")
	}
	credential, err := azidentity.NewDefaultAzureCredential(&azidentity.DefaultAzureCredentialOptions{
		ClientOptions: azcore.ClientOptions{Retry: policy.RetryOptions{TryTimeout: remote.StallTimeout}, Telemetry: quiet},
	})
	if err == nil && tryToken {
		ctx, cancel := context.WithTimeout(context.Background(), remote.StallTimeout)
		defer cancel()
		_, err = credential.GetToken(ctx, policy.TokenRequestOptions{Scopes: []string{"https://storage.azure.com/.default"}, EnableCAE: true})
	}
	if err != nil {
		return nil, explain("find Azure's credentials", err)
	}
	return container.NewClient(address, credential, options)
}

// variable drops the newline that a secret has if it was made from a file.
func variable(name string) string { return strings.TrimSpace(os.Getenv(name)) }

func explain(source string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", source, err)
}

func (s *store) Get(ctx context.Context, key string, offset, length int64) (remote.Download, error) {
	out, err := s.container.Load().NewBlobClient(key).DownloadStream(ctx, &blob.DownloadStreamOptions{Range: blob.HTTPRange{Offset: offset, Count: length}})
	if err != nil {
		return remote.Download{}, translate(err)
	}
	if out.Body == nil {
		return remote.Download{}, errors.New("the answer has no body")
	}
	return remote.Download{Body: out.Body, Bytes: out.ContentLength, ETag: unquote(out.ETag), Partial: out.ContentRange != nil}, nil
}

func (s *store) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	var conditions blob.ModifiedAccessConditions
	if cond.Absent {
		conditions.IfNoneMatch = new(azcore.ETagAny)
	}
	if cond.ETag != "" {
		conditions.IfMatch = new(azcore.ETag(`"` + cond.ETag + `"`))
	}
	sum := md5.Sum(data)
	out, err := s.container.Load().NewBlockBlobClient(key).Upload(ctx, streaming.NopCloser(bytes.NewReader(data)), &blockblob.UploadOptions{
		TransactionalValidation: blob.TransferValidationTypeMD5(sum[:]),
		AccessConditions:        &blob.AccessConditions{ModifiedAccessConditions: &conditions},
	})
	if out.VersionID != nil {
		s.SawVersion()
	}
	return unquote(out.ETag), translate(err)
}

func (s *store) List(ctx context.Context, q remote.Query) (page remote.Page, _ error) {
	// Only its metadata tells a directory from an empty blob, in an account with a hierarchical namespace.
	options := container.ListBlobsFlatOptions{Prefix: &q.Prefix, Include: container.ListBlobsInclude{Metadata: true}}
	if q.Token != "" {
		options.Marker = &q.Token
	}
	out, err := s.container.Load().NewListBlobsFlatPager(&options).NextPage(ctx)
	if err != nil {
		return page, translate(err)
	}
	if out.Segment == nil {
		return page, remote.ErrNoListing
	}
	for _, o := range out.Segment.BlobItems {
		p := o.Properties
		if o.Name == nil || p == nil || p.ContentLength == nil || p.LastModified == nil {
			return page, errors.New("the listing lacks a blob's name, size or time")
		}
		if o.Metadata["hdi_isfolder"] == nil {
			page.Objects = append(page.Objects, bucket.Object{Name: *o.Name, Bytes: *p.ContentLength, Modified: *p.LastModified, ETag: unquote(p.ETag)})
		} else {
			s.hasDirectories.Store(true)
		}
	}
	if out.NextMarker != nil {
		page.Next = *out.NextMarker
	}
	return page, nil
}

func (s *store) Delete(ctx context.Context, key string) error {
	_, err := s.container.Load().NewBlobClient(key).Delete(ctx, nil)
	// Chunks have many directories, which would stay in every listing. The store refuses to delete one that holds anything.
	if directory := path.Dir(key); err == nil && directory != "." && s.hasDirectories.Load() {
		_, _ = s.container.Load().NewBlobClient(directory).Delete(ctx, nil)
	}
	return translate(err)
}

// unquote is needed because a listing has no quotes, and a header has.
func unquote(etag *azcore.ETag) string {
	if etag == nil {
		return ""
	}
	return strings.Trim(string(*etag), `"`)
}

var meanings = map[string]error{
	"BlobNotFound":      bucket.ErrNotFound,
	"ContainerNotFound": bucket.ErrNoBucket,
	"ConditionNotMet":   bucket.ErrConditionFailed,
	"BlobAlreadyExists": bucket.ErrConditionFailed, // a 409 which, unlike S3's, is definite
	"ServerBusy":        bucket.ErrThrottled,
}

// translate makes a [remote.Refusal] of an error that Azure has reported. It leaves out the request's URL, which may hold a SAS token.
func translate(err error) error {
	if reported, ok := errors.AsType[*azcore.ResponseError](err); ok {
		header := reported.RawResponse.Header
		return &remote.Refusal{
			Status: reported.StatusCode, Header: header, Code: reported.ErrorCode,
			Message: "request " + header.Get("X-Ms-Request-Id"), Meaning: meanings[reported.ErrorCode],
		}
	}
	if failed, ok := errors.AsType[*url.Error](err); ok {
		return failed.Err
	}
	return err
}
