package history_test

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
)

func TestAReaderOfTheSpillDoesNotWaitBehindReadersOfTheBucket(t *testing.T) {
	for name, value := range map[string]string{"an old version": "small", "a large value": strings.Repeat("l", 2000)} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := historytest.Start(t, historytest.Options{RecentBytes: 1, ReadAheadBytes: 1 << 20})
				write := func(key string) (revision int64) {
					if revision = n.Put(key, value); value == "small" {
						n.Put(key, "later")
					}
					return revision
				}
				get := func(key string, revision int64) error {
					return read(t, n, revision, entry.RangeOf([]byte(key), nil), 1)
				}
				old := write("old")
				n.Put("other", "")
				n.Restart()
				if _, err := n.History.At(t.Context(), old); err != nil { // so that the index has all that is in the bucket
					t.Fatal(err)
				}
				n.Bucket.Disturb(func() error { <-t.Context().Done(); return errors.New("the bucket is silent") })
				spilled := write("new")
				for range 2000 {
					n.Put("other", strings.Repeat("x", 2000))
					n.Spill()
				}
				for range 1000 {
					go get("old", old)
				}
				synctest.Wait()
				served := make(chan error, 1)
				go func() { served <- get("new", spilled) }()
				if synctest.Wait(); len(served) == 0 {
					t.Fatal("it waits")
				}
				if err := <-served; err != nil {
					t.Error(err)
				}
			})
		})
	}
}
