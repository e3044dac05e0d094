package emulator

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"time"
)

var bucketPattern = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$`)

// An s3Error is an error as S3 would report it.
type s3Error struct {
	Status  int `xml:"-"`
	Code    string
	Message string
}

var (
	errBadDigest      = s3Error{http.StatusBadRequest, "BadDigest", "The body does not match its checksum."}
	errBucketName     = s3Error{http.StatusBadRequest, "InvalidBucketName", "The path does not begin with a bucket's name."}
	errKeyTooLong     = s3Error{http.StatusBadRequest, "KeyTooLongError", "The key, once escaped, is too long for a file name."}
	errMaxKeys        = s3Error{http.StatusBadRequest, "InvalidArgument", "max-keys is not a positive number."}
	errNoSuchBucket   = s3Error{http.StatusNotFound, "NoSuchBucket", "There is no such bucket."}
	errNoSuchKey      = s3Error{http.StatusNotFound, "NoSuchKey", "There is no such key."}
	errPrecondition   = s3Error{http.StatusPreconditionFailed, "PreconditionFailed", "The condition does not hold."}
	errRange          = s3Error{http.StatusRequestedRangeNotSatisfiable, "InvalidRange", "The range is not within the object."}
	errInternal       = s3Error{http.StatusInternalServerError, "InternalError", "The emulator chose this request to fail."}
	errNotImplemented = s3Error{http.StatusNotImplemented, "NotImplemented", "The emulator does not have this part of S3."}
	errSlowDown       = s3Error{http.StatusServiceUnavailable, "SlowDown", "There are too many requests a second."}
	errUnavailable    = s3Error{http.StatusServiceUnavailable, "ServiceUnavailable", "The emulator is in an outage."}
)

func (e s3Error) Error() string { return e.Code + ": " + e.Message }

func (e s3Error) reply() reply { return xmlReply(e.Status, "Error", e) }

func failure(err error) reply {
	if known, ok := errors.AsType[s3Error](err); ok {
		return known.reply()
	}
	if errors.Is(err, syscall.ENAMETOOLONG) {
		return errKeyTooLong.reply()
	}
	return s3Error{errInternal.Status, errInternal.Code, err.Error()}.reply()
}

func xmlReply(status int, root string, document any) reply {
	body := bytes.NewBufferString(xml.Header)
	if err := xml.NewEncoder(body).EncodeElement(document, xml.StartElement{Name: xml.Name{Local: root}}); err != nil {
		panic(err) // the documents are all of our own types
	}
	return reply{status, body, int64(body.Len())}
}

var rangePattern = regexp.MustCompile(`^bytes=(\d{0,19})-(\d{0,19})$`)

// parseRange finds the part of an object that a Range header asks for.
func parseRange(header string, size int64) (offset, length int64, err error) {
	match := rangePattern.FindStringSubmatch(header)
	if match == nil {
		return 0, 0, errRange
	}
	// An empty number parses as zero, and a huge one as the greatest.
	first, _ := strconv.ParseInt(match[1], 10, 64)
	last, _ := strconv.ParseInt(match[2], 10, 64)
	switch {
	case match[1] == "":
		first, last = max(size-last, 0), size-1
	case match[2] == "" || last >= size:
		last = size - 1
	}
	if first > last {
		return 0, 0, errRange
	}
	return first, last - first + 1, nil
}

func contentRange(offset, length, size int64) string {
	return fmt.Sprintf("bytes %d-%d/%d", offset, offset+length-1, size)
}

// pageKeysMax is S3's limit on one page of a listing.
const pageKeysMax = 1000

// A page answers ListObjectsV2.
type page struct {
	Name                  string
	Prefix                string
	KeyCount              int
	MaxKeys               int
	IsTruncated           bool
	NextContinuationToken string `xml:",omitempty"`
	Contents              []pageObject
	CommonPrefixes        []pagePrefix
}

type pageObject struct {
	Key          string
	Size         int64
	LastModified string
	ETag         string `xml:",omitempty"`
}

type pagePrefix struct{ Prefix string }

func (x *exchange) list() (reply, error) {
	query := x.r.URL.Query()
	p := page{Name: x.bucket, Prefix: query.Get("prefix"), MaxKeys: pageKeysMax}
	if text := query.Get("max-keys"); text != "" {
		n, err := strconv.Atoi(text)
		if err != nil || n <= 0 {
			return reply{}, errMaxKeys
		}
		p.MaxKeys = min(n, pageKeysMax)
	}
	// A token is the last key or common prefix of the page before.
	after, delimiter := max(query.Get("start-after"), query.Get("continuation-token")), query.Get("delimiter")
	for object, err := range x.disk.list(x.bucket, p.Prefix, after) {
		if err != nil {
			return reply{}, err
		}
		if lag := x.settings.ListLag; lag != (Span{}) && time.Since(object.Modified) < lag.draw() {
			continue
		}
		row, common := object.Name, false
		if i := strings.Index(row[len(p.Prefix):], delimiter); i >= 0 && delimiter != "" {
			row, common = row[:len(p.Prefix)+i+len(delimiter)], true
		}
		if row == after {
			continue
		}
		if p.KeyCount == p.MaxKeys {
			p.IsTruncated, p.NextContinuationToken = true, after
			break
		}
		if common {
			p.CommonPrefixes = append(p.CommonPrefixes, pagePrefix{row})
		} else {
			p.Contents = append(p.Contents, pageObject{row, object.Bytes, object.Modified.UTC().Format("2006-01-02T15:04:05.000Z"), x.disk.listedETag(x.bucket, object)})
		}
		p.KeyCount++
		after = row
	}
	if x.settings.Directory {
		rand.Shuffle(len(p.Contents), reflect.Swapper(p.Contents))
	}
	return xmlReply(http.StatusOK, "ListBucketResult", p), nil
}
