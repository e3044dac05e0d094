package emulator

import (
	"crypto/md5"
	"encoding/base64"
	"hash"
	"hash/crc32"
	"io"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"

	"github.com/cairn-kv/cairn/bucket"
)

// An exchange is one S3 request and its answer.
type exchange struct {
	*Request  // the log's row: change it only through the ledger
	disk      *disk
	ledger    *requestLog
	names     *names
	settings  *Settings
	contested bool // a rival put has overlapped this one; guarded by names.mu
	w         http.ResponseWriter
	r         *http.Request
	body      io.Reader // r's, at the speed of the link
	bucket    string
	key       string   // empty if the request is about the bucket
	upload    *upload  // a put's body, once received
	file      *os.File // a get's object, once opened
}

var credentialPattern = regexp.MustCompile(`Credential=([^/]{1,128})/`)

func (s *Server) begin(w http.ResponseWriter, r *http.Request) *exchange {
	x := &exchange{Request: &Request{}, disk: s.disk, ledger: s.ledger, w: w, r: r}
	x.bucket, x.key, _ = strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	x.Object = x.key
	if match := credentialPattern.FindStringSubmatch(r.Header.Get("Authorization")); match != nil {
		x.Client = match[1]
	}
	switch {
	case r.Method == http.MethodDelete:
		x.Operation = Delete
	case r.Method == http.MethodPut:
		x.Operation = Put
		x.Condition = bucket.Condition{
			Absent: r.Header.Get("If-None-Match") == "*",
			ETag:   strings.Trim(r.Header.Get("If-Match"), `"`),
		}
	case r.Method == http.MethodGet && x.key == "":
		x.Operation, x.Object = List, r.URL.Query().Get("prefix")
	default:
		x.Operation = Get
	}
	s.ledger.begin(x.Request)
	return x
}

func (x *exchange) finish() {
	if x.upload != nil {
		x.upload.discard()
	}
	if x.file != nil {
		x.file.Close()
	}
}

// prepare receives the request, and returns the function that makes it take
// effect, at the instant when it is called.
func (x *exchange) prepare() func() reply {
	act, err := x.route()
	return func() reply {
		if err != nil {
			return failure(err)
		}
		answer, err := x.names.admit(x, act)
		if err != nil {
			return failure(err)
		}
		if x.Operation.writes() {
			x.ledger.applied(x.Request)
		}
		return answer
	}
}

type action func() (reply, error)

func (x *exchange) route() (action, error) {
	if err := x.quirk(); err != nil {
		return nil, err
	}
	method := x.r.Method
	switch {
	case !bucketPattern.MatchString(x.bucket):
		return nil, errBucketName
	case !x.supported():
		return nil, errNotImplemented
	case method == http.MethodPut && x.key == "":
		return func() (reply, error) { return reply{status: http.StatusOK}, x.disk.createBucket(x.bucket) }, nil
	case !x.disk.hasBucket(x.bucket):
		return nil, errNoSuchBucket
	case x.Operation == List:
		return x.list, nil
	case method == http.MethodHead && x.key == "":
		return func() (reply, error) { return reply{status: http.StatusOK}, nil }, nil
	case x.key == "":
		return nil, errNotImplemented
	case method == http.MethodGet || method == http.MethodHead:
		return x.get, nil
	case method == http.MethodPut:
		return x.receivePut()
	case method == http.MethodDelete:
		return func() (reply, error) { return reply{status: http.StatusNoContent}, x.disk.remove(x.bucket, x.key) }, nil
	}
	return nil, errNotImplemented
}

// supported is false for the parts of S3 that look like a plain get or put and
// mean something else: parts, copies, versions, tags, chunked signatures.
func (x *exchange) supported() bool {
	query := x.r.URL.Query()
	if x.Operation == List {
		return query.Get("list-type") == "2"
	}
	query.Del("x-id") // the SDK's name for the operation
	header := x.r.Header
	return len(query) == 0 && header.Get("X-Amz-Copy-Source") == "" &&
		!strings.HasPrefix(header.Get("X-Amz-Content-Sha256"), "STREAMING-")
}

func (x *exchange) receivePut() (action, error) {
	var err error
	body, verify := x.checksummed()
	if x.upload, err = x.disk.receive(body); err != nil {
		return nil, err
	}
	x.ledger.transferred(x.Request, x.upload.bytes)
	if err := verify(); err != nil {
		return nil, err
	}
	cond := x.Condition
	switch x.settings.Conditions {
	case ConditionsRacy, ConditionsPerHost:
		err, cond = x.disk.check(x.bucket, x.key, cond), bucket.Condition{}
	case ConditionsIgnored:
		cond = bucket.Condition{}
	}
	return func() (reply, error) {
		x.w.Header().Set("ETag", strconv.Quote(x.upload.etag))
		if x.settings.Versioning {
			x.w.Header().Set("X-Amz-Version-Id", x.upload.etag)
		}
		err := x.disk.commit(x.upload, x.bucket, x.key, cond)
		if err == errNoSuchKey && x.settings.Conditions == ConditionsRecreate {
			err = x.disk.commit(x.upload, x.bucket, x.key, bucket.Condition{Absent: true})
		}
		return reply{status: http.StatusOK}, err
	}, err
}

const md5Header, crcHeader = "Content-Md5", "X-Amz-Checksum-Crc32c"

// checksummed returns the body, and what to call once that is read. It computes only the checksums that were sent.
func (x *exchange) checksummed() (body io.Reader, verify func() error) {
	digests := map[string]hash.Hash{md5Header: md5.New(), crcHeader: crc32.New(crc32.MakeTable(crc32.Castagnoli))}
	body = x.body
	for header, digest := range digests {
		if x.r.Header.Get(header) == "" || x.settings.Checksums == ChecksumsIgnored || x.settings.Checksums == ChecksumsOld && header == crcHeader {
			delete(digests, header)
		} else {
			body = io.TeeReader(body, digest)
		}
	}
	return body, func() error {
		for header, digest := range digests {
			if x.r.Header.Get(header) != base64.StdEncoding.EncodeToString(digest.Sum(nil)) {
				return errBadDigest
			}
		}
		if digests[crcHeader] != nil {
			x.w.Header().Set(crcHeader, x.r.Header.Get(crcHeader))
		}
		return nil
	}
}

// get holds the object open, so what it later sends is the object as it is now.
func (x *exchange) get() (_ reply, err error) {
	if x.file, err = x.disk.open(x.bucket, x.key); err != nil {
		return reply{}, err
	}
	info, err := x.file.Stat()
	if err != nil {
		return reply{}, err
	}
	header := x.w.Header()
	header.Set("Last-Modified", info.ModTime().UTC().Format(http.TimeFormat))
	header.Set("Content-Type", "application/octet-stream")
	if text := x.r.Header.Get("Range"); text != "" {
		// No ETag here: finding it would mean reading the whole object.
		offset, length, err := parseRange(text, info.Size())
		if err != nil {
			return reply{}, err
		}
		header.Set("Content-Range", contentRange(offset, length, info.Size()))
		_, err = x.file.Seek(offset, io.SeekStart)
		return reply{http.StatusPartialContent, x.file, length}, err
	}
	etag, err := etagOf(x.file)
	header.Set("ETag", strconv.Quote(etag))
	return reply{http.StatusOK, x.file, info.Size()}, err
}

// A reply is an answer that is yet to be sent.
type reply struct {
	status int
	body   io.Reader
	bytes  int64
}

func (x *exchange) send(answer reply) {
	header := x.w.Header()
	if answer.status >= http.StatusBadRequest {
		header.Del("ETag") // it would give away that a failed put took effect
	}
	if pause := x.settings.RetryAfter; pause > 0 && (answer.status == http.StatusTooManyRequests || answer.status == http.StatusServiceUnavailable) {
		header.Set("Retry-After", strconv.Itoa(pause))
	}
	header.Set("Content-Length", strconv.FormatInt(answer.bytes, 10))
	if x.r.Method == http.MethodHead {
		answer.bytes = 0
	}
	// Book first, so that a client that has its answer finds it in the ledger.
	x.ledger.answered(x.Request, answer.status)
	if answer.status < http.StatusBadRequest {
		x.ledger.transferred(x.Request, answer.bytes)
	}
	x.w.WriteHeader(answer.status)
	// If the client has gone, there is no one to tell.
	if answer.bytes > 0 {
		io.CopyN(x.w, answer.body, answer.bytes)
	}
	http.NewResponseController(x.w).Flush()
}
