package identity_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/reach"
)

func TestAHeadThatStandsStillProvesNothingAtANewEndpoint(t *testing.T) {
	h := newHome(t)
	home := openAt(h.store, homeURL)
	amend(home, release)
	if err := reach.Present(t.Context(), home); err != nil {
		t.Error(err)
	}
	if err := reach.Present(t.Context(), openAt(h.store.Clone(), elsewhereURL)); !errors.Is(err, archive.ErrNotRetained) {
		t.Errorf("a clone gave %v", err)
	}

	amend(home, func(h *head.Head) { lead(h); h.Voters = nil })
	now := time.Now()
	alias := Reopen(openAt(h.store, aliasURL), func(o *archive.Options) {
		o.Now = func() time.Time { return now }
		o.Sleep = func(context.Context, time.Duration) error {
			now = now.Add(time.Second)
			amend(home, func(h *head.Head) { h.Flushed, h.Written = now.UnixMilli(), now.UnixMilli() })
			return nil
		}
	})
	if err := reach.Present(t.Context(), alias); err != nil {
		t.Errorf("beside a running leader it gave %v", err)
	}
}
