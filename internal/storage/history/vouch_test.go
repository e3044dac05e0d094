package history_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
	"github.com/cairn-kv/cairn/internal/storage/values"
)

// readsInPieces goes on from wherever a read was cut short, and gives one that gets nowhere longer and longer.
func readsInPieces(t *testing.T, n *historytest.Node) bool {
	var from []byte
	for turns := 1; ; {
		ctx, cancel := context.WithCancel(t.Context())
		go func(turns int) {
			for i := 0; i < turns && ctx.Err() == nil; i++ {
				runtime.Gosched()
			}
			cancel()
		}(turns)
		rest, ok := n.History.ReadLiveValues(ctx, from)
		cut := ctx.Err() != nil
		switch cancel(); {
		case !ok && cut:
			turns *= 2
		case !ok || rest == nil:
			return ok
		default:
			from = rest
		}
	}
}

func TestAReadInPiecesMissesNoValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keys = 132 // of which each two are a batch
		dir := t.TempDir()
		n := historytest.Start(t, historytest.Options{RecentBytes: 1, Forgetful: true, Values: values.Options{Dir: dir}})
		key := func(i int) string { return fmt.Sprintf("key/%04d", i) }
		for i := range keys {
			n.Put(key(i), strings.Repeat(key(i), 1<<20/len(key(i))))
		}
		time.Sleep(time.Second)
		n.Flush()
		if !readsInPieces(t, n) {
			t.Fatal("it does not vouch for sound values")
		}
		// These are at the ends of batches, and of those that are picked together.
		for _, lost := range []int{keys - 1, 128, 127, 2, 1, 0} {
			value := n.History.LocalValues(t.Context(), []*entry.KeyValue{n.History.Current().Get([]byte(key(lost)))})[0]
			files, _ := filepath.Glob(filepath.Join(dir, "*"))
			for _, path := range files {
				data, err := os.ReadFile(path)
				if err := errors.Join(err, os.WriteFile(path, bytes.ReplaceAll(data, value, make([]byte, len(value))), 0o600)); err != nil {
					t.Fatal(err)
				}
			}
			if readsInPieces(t, n) {
				t.Errorf("it vouches for value %d", lost)
			}
			n.Put(key(lost), strings.Repeat(key(lost)+"again", 1<<20/len(key(lost)+"again")+1))
			time.Sleep(time.Second)
			if !readsInPieces(t, n) {
				t.Fatalf("it does not vouch once value %d has been replaced", lost)
			}
		}
	})
}
