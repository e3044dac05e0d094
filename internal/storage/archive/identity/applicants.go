package identity

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// A node at a new endpoint applies by writing that endpoint there, and a running node that can read it admits it.
// To see the leader's puts would not do: those reach a replica of the store too.
// An application that is lost in a race is simply made again.

func applicantsName(cluster uint64) string {
	return objname.Folder(objname.IdentityPrefix, cluster) + "applicants"
}

// readApplicants returns no etag if there are none.
func readApplicants(ctx context.Context, a *archive.Archive, cluster uint64) (endpoints []string, etag string, err error) {
	data, etag, err := a.Bucket().Get(ctx, applicantsName(cluster))
	if errors.Is(err, bucket.ErrNotFound) {
		return nil, "", nil
	}
	return strings.Split(string(data), "\n"), etag, err
}

// apply asks for a's endpoint to be admitted.
func apply(ctx context.Context, a *archive.Archive, cluster uint64) error {
	waiting, etag, err := readApplicants(ctx, a, cluster)
	own := bucket.Endpoint(a.Bucket())
	if err != nil || slices.Contains(waiting, own) {
		return err
	}
	return putOver(ctx, a, applicantsName(cluster), []byte(strings.Join(append(waiting, own), "\n")), etag)
}

// AdmitApplicants notes the endpoints that have applied. The caller is a running node, which has the identity id.
func AdmitApplicants(ctx context.Context, a *archive.Archive, cluster, id uint64) error {
	waiting, _, err := readApplicants(bucket.AsPoll(ctx), a, cluster)
	if err != nil || len(waiting) == 0 {
		return err
	}
	s, err := readIdentity(ctx, a, cluster)
	if err != nil || s.ID != id {
		return err
	}
	next := s.Identity
	for _, endpoint := range waiting {
		next.Endpoints = with(next.Endpoints, endpoint)
	}
	if err := putRecord(ctx, a, cluster, next, s); err != nil {
		return err
	}
	return a.Bucket().Delete(ctx, applicantsName(cluster))
}
