package remote

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/base/wait"
)

// A Query asks for one page of a listing.
type Query struct {
	Prefix string
	Token  string // from the page before
	// Shallow leaves out the objects in deeper folders. Only a store that has returned ErrWholeFolders is asked that.
	Shallow bool
}

// A Page is the answer to a Query, in any order.
type Page struct {
	Objects []bucket.Object
	Next    string // is empty on the last page
}

var (
	// ErrNoListing is for an answer that an SDK would take for the end of a listing. One that
	// lacks objects lets a node found a cluster over them, and hides a rollback.
	ErrNoListing = errors.New("the answer says neither that the listing is whole nor where it goes on")
	// ErrWholeFolders is how S3's directory buckets refuse a prefix that ends in no slash.
	ErrWholeFolders = errors.New("the store lists only whole folders")
)

// A page after the first is asked for up to pageAttemptsMax times, pagePause apart.
const (
	pageAttemptsMax = 4
	pagePause       = 100 * time.Millisecond
)

// listKeys returns the objects whose whole keys have the prefix. With shallow it may leave out those in deeper folders.
func (s *store) listKeys(ctx context.Context, prefix string, shallow bool) ([]bucket.Object, error) {
	folder, _ := path.Split(prefix)
	if folder == prefix || !s.wholeFolders.Load() {
		all, err := s.allPages(ctx, Query{Prefix: prefix})
		if folder == prefix || !errors.Is(err, ErrWholeFolders) {
			return all, err
		}
	}
	all, err := s.allPages(ctx, Query{Prefix: folder, Shallow: shallow})
	s.wholeFolders.CompareAndSwap(false, err == nil)
	return slices.DeleteFunc(all, func(o bucket.Object) bool { return !strings.HasPrefix(o.Name, prefix) }), err
}

// allPages joins the pages of a listing. A long history has hundreds. If one request in a
// hundred failed and the caller began again each time, few such listings would ever end.
func (s *store) allPages(ctx context.Context, q Query) (all []bucket.Object, _ error) {
	k := kind{operation: "list"}
	if bucket.IsSurvey(ctx) {
		k.operation = "survey"
	}
	for attempt := 1; ; attempt++ {
		page, err := repeat(ctx, &s.repeats, k, func(ctx context.Context) (Page, error) { return s.api.List(ctx, q) })
		if err != nil {
			if q.Token == "" || attempt == pageAttemptsMax || wait.Sleep(ctx, pagePause) != nil {
				return nil, err
			}
			continue
		}
		all = append(all, page.Objects...)
		if q.Token, attempt = page.Next, 0; q.Token == "" {
			return all, nil
		}
	}
}
