package emulator

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

// Quirks are the ways in which real stores differ from S3 as it usually is. The zero Quirks are none.
type Quirks struct {
	// NameInterval is how long after a put or delete has changed a name the next is answered 429, as on GCS and R2.
	NameInterval Span `json:"nameInterval"`
	// RetryAfter, in seconds, goes with each 429 and 503.
	RetryAfter int `json:"retryAfter"`
	// Conflicts answers 409 to every conditional put that overlaps another of its name, which is S3's worst.
	Conflicts bool `json:"conflicts"`
	// FalseMissRate of gets, and of puts with If-Match, are answered NoSuchKey, as on S3 just after versioning is turned on.
	FalseMissRate float64 `json:"falseMissRate"`
	// ListLag is how long a listing leaves out what was put, as far from a bucket's home.
	ListLag Span `json:"listLag"`
	// Versioning gives each put a version id. No old version is kept.
	Versioning bool      `json:"versioning"`
	Checksums  Checksums `json:"checksums"`
	Quotes     Quotes    `json:"quotes"`
	// Directory refuses Content-MD5, and to list a prefix that ends in no slash, as S3's directory buckets do. Its pages are in no order.
	Directory bool `json:"directory"`
	// Region, if it is not empty, has requests that are signed for another answered 301.
	Region string `json:"region"`
	// Redirect, if it is not empty, is an endpoint to which every request is sent on with a 307.
	Redirect string `json:"redirect"`
	// Deny has one kind of request answered 403.
	Deny Operation `json:"deny"`
	// TokensExpire reads each session token as the time at which it expires, in RFC 3339.
	TokensExpire bool `json:"tokensExpire"`
}

// Checksums is which of a put's checksums a store tests. By default it tests Content-MD5 and CRC32C.
type Checksums string

const (
	ChecksumsOld     Checksums = "old"     // it ignores CRC32C
	ChecksumsMD5Only Checksums = "md5"     // it refuses CRC32C
	ChecksumsIgnored Checksums = "ignored" // it tests none
)

// Quotes is how a store wants the ETag in If-Match. By default it takes either form.
type Quotes string

const (
	QuotesRequired  Quotes = "required"  // or else 400, as R2 has answered
	QuotesUnmatched Quotes = "unmatched" // an ETag in quotes matches nothing, as on Ceph
)

func (q Quirks) validate() error {
	if q.RetryAfter < 0 {
		return errors.New("retryAfter is negative")
	}
	return errors.Join(q.NameInterval.validate(), q.ListLag.validate(), oneOf("deny", q.Deny, Get, Put, List, Delete),
		oneOf("checksums", q.Checksums, ChecksumsOld, ChecksumsMD5Only, ChecksumsIgnored), oneOf("quotes", q.Quotes, QuotesRequired, QuotesUnmatched))
}

// oneOf also allows the empty value.
func oneOf[T ~string](setting string, value T, known ...T) error {
	if value != "" && !slices.Contains(known, value) {
		return fmt.Errorf("%s %q is none of %q", setting, value, known)
	}
	return nil
}

var (
	errConflict  = s3Error{http.StatusConflict, "ConditionalRequestConflict", "Another put of this key is under way."}
	errDenied    = s3Error{http.StatusForbidden, "AccessDenied", "Access Denied"}
	errExpired   = s3Error{http.StatusBadRequest, "ExpiredToken", "The provided token has expired."}
	errForm      = s3Error{http.StatusBadRequest, "InvalidArgument", "This store wants the request in another form."}
	errNameLimit = s3Error{http.StatusTooManyRequests, "TooManyRequests", "This key is written too often."}
	errRedirect  = s3Error{http.StatusTemporaryRedirect, "TemporaryRedirect", "Send this request to another endpoint."}
	errRegion    = s3Error{http.StatusMovedPermanently, "PermanentRedirect", "The bucket must be addressed by another endpoint."}
)

// quirk returns the refusal that the request earns by itself, if any.
func (x *exchange) quirk() error {
	q, header := &x.settings.Quirks, x.r.Header
	quoted := strings.HasPrefix(header.Get("If-Match"), `"`)
	switch {
	case q.Redirect != "":
		x.w.Header().Set("Location", q.Redirect+x.r.URL.RequestURI())
		return errRedirect
	case q.Region != "" && !strings.Contains(header.Get("Authorization"), "/"+q.Region+"/s3/"):
		x.w.Header().Set("X-Amz-Bucket-Region", q.Region)
		return errRegion
	case q.TokensExpire && expired(header.Get("X-Amz-Security-Token")):
		return errExpired
	case q.Deny == x.Operation:
		return errDenied
	case q.Directory && header.Get(md5Header) != "":
		return errNotImplemented
	case q.Directory && x.Operation == List && x.Object != "" && !strings.HasSuffix(x.Object, "/"),
		q.Checksums == ChecksumsMD5Only && header.Get(crcHeader) != "",
		q.Quotes == QuotesRequired && x.Condition.ETag != "" && !quoted:
		return errForm
	case q.Quotes == QuotesUnmatched && quoted:
		return errPrecondition
	case (x.Operation == Get || x.Condition.ETag != "") && rand.Float64() < q.FalseMissRate:
		return errNoSuchKey
	}
	return nil
}

func expired(token string) bool {
	expiry, err := time.Parse(time.RFC3339, token)
	return err != nil || time.Now().After(expiry)
}

// names keeps what the quirks need to know of other requests.
type names struct {
	mu     sync.Mutex             // guards what follows, and is held while a write that it limits takes effect
	closed map[string]time.Time   // until when each name takes no write
	rivals map[*exchange]struct{} // the conditional puts that are under way
	hosts  sync.Map               // a *sync.Mutex for each host and name, held through a put
}

func (x *exchange) conditional() bool { return x.Condition.Absent || x.Condition.ETag != "" }

// enter notes that a request has arrived, and returns what to call as it ends.
func (n *names) enter(x *exchange) (leave func()) {
	switch {
	case x.conditional() && x.settings.Conditions == ConditionsPerHost:
		turn, _ := n.hosts.LoadOrStore(x.r.Host+x.r.URL.Path, new(sync.Mutex))
		turn.(*sync.Mutex).Lock()
		return turn.(*sync.Mutex).Unlock
	case !x.conditional() || !x.settings.Conflicts:
		return func() {}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	for rival := range n.rivals {
		if rival.r.URL.Path == x.r.URL.Path {
			rival.contested, x.contested = true, true
		}
	}
	n.rivals[x] = struct{}{}
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(n.rivals, x)
	}
}

// admit calls act, unless other writes of the name stand in its way.
func (n *names) admit(x *exchange, act action) (reply, error) {
	if !x.Operation.writes() || !x.settings.Conflicts && x.settings.NameInterval == (Span{}) {
		return act()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.rivals, x)
	now := time.Now()
	maps.DeleteFunc(n.closed, func(_ string, until time.Time) bool { return !now.Before(until) })
	if _, closed := n.closed[x.r.URL.Path]; closed {
		return reply{}, errNameLimit
	}
	if x.contested {
		return reply{}, errConflict
	}
	answer, err := act()
	if err == nil {
		n.closed[x.r.URL.Path] = now.Add(x.settings.NameInterval.draw())
	}
	return answer, err
}
