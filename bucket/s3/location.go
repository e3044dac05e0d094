package s3

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// A location is a parsed bucket URL. Empty fields were not given.
type location struct {
	bucket     string
	prefix     string // ends in a slash unless it is empty
	endpoint   string
	region     string
	pathStyle  bool // with an endpoint
	encryption types.ServerSideEncryption
	kmsKey     string
}

func parseLocation(text string) (location, error) {
	u, err := url.Parse(text)
	if err != nil || u.Scheme != "s3" || u.Host == "" || u.Port() != "" || u.Fragment != "" {
		return location{}, errors.New("want s3://BUCKET/PREFIX, optionally with ?endpoint=http://HOST:PORT")
	}
	if u.User != nil {
		return location{}, errors.New("credentials belong in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	l := location{bucket: u.Host}
	if prefix := strings.Trim(u.Path, "/"); prefix != "" {
		l.prefix = prefix + "/"
	}
	query, err := url.ParseQuery(u.RawQuery)
	if err != nil {
		return location{}, err
	}
	take := func(name string) string {
		defer query.Del(name)
		return query.Get(name)
	}
	l.endpoint, l.region, l.kmsKey = take("endpoint"), take("region"), take("sse-kms-key-id")
	l.encryption = types.ServerSideEncryption(take("sse"))
	if l.pathStyle, err = strconv.ParseBool(cmp.Or(take("path-style"), "true")); err != nil {
		return location{}, errors.New("path-style must be true or false")
	}
	for name := range query {
		return location{}, fmt.Errorf("unknown parameter %q: want endpoint, region, path-style, sse or sse-kms-key-id", name)
	}
	return l, l.validate()
}

func (l location) validate() error {
	if l.endpoint != "" {
		u, err := url.Parse(l.endpoint)
		if err != nil || u.Host == "" || (u.Scheme != "http" && u.Scheme != "https") {
			return fmt.Errorf("endpoint %q is not an http:// or https:// URL", l.endpoint)
		}
	}
	if known := l.encryption.Values(); l.encryption != "" && !slices.Contains(known, l.encryption) {
		return fmt.Errorf("sse %q is not one of %v", l.encryption, known)
	}
	if l.kmsKey != "" && !strings.HasPrefix(string(l.encryption), "aws:kms") {
		return errors.New("sse-kms-key-id needs sse=aws:kms")
	}
	return nil
}
