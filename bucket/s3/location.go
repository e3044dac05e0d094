package s3

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/cairn-kv/cairn/bucket/internal/remote"
)

// A location is a parsed bucket URL. Empty fields were not given.
type location struct {
	remote.Location
	region     string
	pathStyle  bool // with an endpoint
	encryption types.ServerSideEncryption
	kmsKey     string
}

func parseLocation(text string) (l location, err error) {
	if l.Location, err = remote.Parse(text, "s3", "region", "path-style", "sse", "sse-kms-key-id"); err != nil {
		return l, err
	}
	l.region, l.kmsKey = l.Parameters.Get("region"), l.Parameters.Get("sse-kms-key-id")
	l.encryption = types.ServerSideEncryption(l.Parameters.Get("sse"))
	if l.pathStyle, err = strconv.ParseBool(cmp.Or(l.Parameters.Get("path-style"), "true")); err != nil {
		return l, errors.New("path-style must be true or false")
	}
	if known := l.encryption.Values(); l.encryption != "" && !slices.Contains(known, l.encryption) {
		return l, fmt.Errorf("sse %q is not one of %v", l.encryption, known)
	}
	if l.kmsKey != "" && !strings.HasPrefix(string(l.encryption), "aws:kms") {
		return l, errors.New("sse-kms-key-id needs sse=aws:kms")
	}
	return l, nil
}
