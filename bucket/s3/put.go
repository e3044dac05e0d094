package s3

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"net/http"
	"slices"
	"sync"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/internal/remote"
)

// No one form of a put suits every store. S3's directory buckets refuse MD5, and other stores refuse or ignore
// CRC32C, which is many times quicker. Ceph matches no ETag in quotes, and R2 has refused one without.
// So a put that is refused for its form, and has therefore changed nothing, is sent again in the next form, until one is known to work.

// costlyBytes is the size from which a put's MD5 takes long enough to be worth a trial.
const costlyBytes = 256 << 10

// A form is one way to write a put.
type form struct{ md5, crc, quoted bool }

// A dialect is the forms that may still be the store's.
type dialect struct {
	trial sync.Mutex // held while the store is tried with a wrong CRC
	mu    sync.Mutex // guards forms
	forms []form     // in the order in which they are tried; a new slice replaces it
}

func newDialect() *dialect {
	return &dialect{forms: []form{
		{md5: true, crc: true}, {md5: true}, {crc: true},
		{md5: true, crc: true, quoted: true}, {md5: true, quoted: true}, {crc: true, quoted: true},
	}}
}

// candidates returns the forms for a put with or without an If-Match.
func (d *dialect) candidates(matches bool) []form {
	d.mu.Lock()
	defer d.mu.Unlock()
	first := d.forms[0]
	return slices.DeleteFunc(slices.Clone(d.forms), func(f form) bool { return !matches && f.quoted != first.quoted })
}

// learn takes in a form that works. It keeps those with no other checksums.
func (d *dialect) learn(worked form, matched bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	left := slices.DeleteFunc(slices.Clone(d.forms), func(f form) bool {
		return f.md5 && !worked.md5 || f.crc && !worked.crc || matched && f.quoted != worked.quoted
	})
	if len(left) > 0 { // or else another put has decided otherwise
		d.forms = left
	}
}

// malformed reports whether the store has refused a request for the way in which it was written.
func malformed(err error) bool {
	r, ok := errors.AsType[*remote.Refusal](err)
	return ok && (r.Status == http.StatusNotImplemented ||
		r.Status == http.StatusBadRequest && slices.Contains([]string{"InvalidArgument", "InvalidRequest", "BadRequest"}, r.Code))
}

func (s *store) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	var first error
	for _, f := range s.dialect.candidates(cond.ETag != "") {
		in := s.putInput(key, data, cond, f)
		out, err := s.client.PutObject(ctx, in)
		if err = s.translate(err); malformed(err) {
			first = cmp.Or(first, err)
			continue
		} else if err != nil {
			return "", err
		}
		if f.md5 && aws.ToString(out.ChecksumCRC32C) != aws.ToString(in.ChecksumCRC32C) {
			f.crc = false // the store has not even read it
		}
		if f.md5 && f.crc && len(data) >= costlyBytes {
			f = s.dropAChecksum(ctx, f)
		}
		s.dialect.learn(f, cond.ETag != "")
		if version := aws.ToString(out.VersionId); version != "" && version != "null" {
			s.SawVersion()
		}
		return unquote(out.ETag), nil
	}
	return "", first
}

// dropAChecksum returns f without MD5 if the store refuses a wrong CRC, and without the CRC if it does not.
// That it repeats one proves nothing, since it may only keep it. If the trial has no answer, f stays as it is.
func (s *store) dropAChecksum(ctx context.Context, f form) form {
	if !s.dialect.trial.TryLock() {
		return f
	}
	defer s.dialect.trial.Unlock()
	key := s.Prefix + "probes/" + rand.Text()
	in := s.putInput(key, []byte("sent"), bucket.Condition{}, form{})
	in.ChecksumCRC32C = new(remote.CRC32C([]byte("meant")))
	_, err := s.client.PutObject(ctx, in)
	r, refused := errors.AsType[*remote.Refusal](s.translate(err))
	if refused && r.Status/100 == 4 && !errors.Is(r, bucket.ErrThrottled) {
		f.crc = r.Code == "BadDigest" || r.Code == "XAmzContentChecksumMismatch" // which is MinIO's
		f.md5 = !f.crc
		return f
	}
	_ = s.Delete(ctx, key) // anything under probes/ is safe to leave
	f.crc = err != nil
	return f
}

func (s *store) putInput(key string, data []byte, cond bucket.Condition, f form) *s3.PutObjectInput {
	in := &s3.PutObjectInput{Bucket: &s.Bucket, Key: &key, Body: bytes.NewReader(data), ServerSideEncryption: s.encryption}
	if f.md5 {
		sum := md5.Sum(data)
		in.ContentMD5 = new(base64.StdEncoding.EncodeToString(sum[:]))
	}
	if f.crc {
		in.ChecksumCRC32C = new(remote.CRC32C(data))
	}
	if s.kmsKey != "" {
		in.SSEKMSKeyId = &s.kmsKey
	}
	if cond.Absent {
		in.IfNoneMatch = new("*")
	}
	if cond.ETag != "" && f.quoted {
		in.IfMatch = new(`"` + cond.ETag + `"`)
	} else if cond.ETag != "" {
		in.IfMatch = &cond.ETag
	}
	return in
}
