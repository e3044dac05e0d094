package remote

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
)

// A Location is a parsed bucket URL.
type Location struct {
	Scheme, Bucket string
	Prefix         string // ends in a slash unless it is empty
	Endpoint       string // is empty if it was not given
	Parameters     url.Values
}

// Parse reads SCHEME://BUCKET/PREFIX, which may have an endpoint and the other parameters named. Its errors repeat no secret.
func Parse(text, scheme string, others ...string) (Location, error) {
	u, err := url.Parse(text)
	if err != nil || u.Scheme != scheme || u.Host == "" || strings.Contains(u.Host, ":") || u.Fragment != "" {
		return Location{}, fmt.Errorf("want %s://BUCKET/PREFIX, optionally with ?endpoint=http://HOST:PORT", scheme)
	}
	if u.User != nil {
		return Location{}, errors.New("credentials belong in the environment, as in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY: see docs/operate/buckets.md")
	}
	l := Location{Scheme: scheme, Bucket: u.Host}
	if prefix := strings.Trim(u.Path, "/"); prefix != "" {
		l.Prefix = prefix + "/"
	}
	if l.Parameters, err = url.ParseQuery(u.RawQuery); err != nil {
		return Location{}, err
	}
	known := append([]string{"endpoint"}, others...)
	for name := range l.Parameters {
		if !slices.Contains(known, name) {
			return Location{}, fmt.Errorf("unknown parameter %q: %s:// takes %s", name, scheme, strings.Join(known, ", "))
		}
	}
	if l.Endpoint = l.Parameters.Get("endpoint"); l.Endpoint != "" {
		if u, err := url.Parse(l.Endpoint); err != nil || u.Host == "" || (u.Scheme != "http" && u.Scheme != "https") {
			return Location{}, fmt.Errorf("endpoint %q is not an http:// or https:// URL", withoutQuery(l.Endpoint))
		}
	}
	return l, nil
}

// withoutQuery leaves out the part of a URL that may hold a signature.
func withoutQuery(url string) string {
	url, _, _ = strings.Cut(url, "?")
	return url
}
