package node

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
)

// A restore reports back only after it has kept the head's inline chunks.
func TestKeepingInlineChunksDoesNotWaitForADiskThatHangs(t *testing.T) {
	m := joinAlone(t)
	defer m.log.Close()
	m.inlineDisk.Timeout /= 100
	draft := filepath.Join(m.DataDir, inlineFile+".tmp")
	if err := syscall.Mkfifo(draft, 0o600); err != nil { // which cannot be opened for writing until it has a reader
		t.Fatal(err)
	}
	thaw := func() {
		if reader, err := os.OpenFile(draft, os.O_RDONLY|syscall.O_NONBLOCK, 0); err == nil {
			reader.Close()
		}
	}
	defer thaw()
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for range 2 {
			m.keepInline(&head.Head{Manifest: head.Manifest{Chunks: []head.Chunk{{Inline: "x"}}}}, true)
		}
	}()
	select {
	case <-ended:
	case <-time.After(20 * time.Second):
		t.Error("it waits")
	}
}
