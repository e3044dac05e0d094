package history_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
)

func TestOldRecordsLeaveMemoryButOnlyWhileTheBucketAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const oldBytes = 100 << 10
		n := historytest.Start(t, historytest.Options{RecentBytes: 1 << 20, OldBytes: oldBytes})
		first := n.Revision() + 1
		for i := range 300 {
			n.Put(fmt.Sprint(i), strings.Repeat("v", 200))
		}
		pass := func(d time.Duration, flushing bool) (inMemory bool) {
			for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(5 * time.Second) {
				if n.Put("k", "v"); flushing {
					n.Flush()
				}
			}
			_, inMemory = n.History.Recent(first)
			return inMemory
		}
		if !pass(time.Minute, true) || !pass(5*time.Minute, false) {
			t.Fatal("a record left memory while it was young, or while the bucket was out")
		}
		if pass(time.Minute, true) || n.History.AtHand(first) != nil || n.History.Memory().Records > oldBytes {
			t.Fatalf("old records or their states stay: %+v", n.History.Memory())
		}
		if _, err := n.History.At(t.Context(), first); err != nil {
			t.Fatal(err)
		}
	})
}
