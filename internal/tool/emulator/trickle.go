package emulator

import (
	"context"
	"os"
	"sync"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/base/writeback"
)

// unwrittenBytesMax of the newest objects are left to the kernel. Most tests' buckets are smaller, and so never reach the disk.
const unwrittenBytesMax = 512 << 20

// A trickle hands large objects to the disk a piece at a time. Nodes share that disk with the emulator, as they would not with a
// real bucket, and their syncs would otherwise wait while the kernel wrote gigabytes. No request waits for it.
type trickle struct {
	added chan struct{}
	stop  func()

	mu       sync.Mutex      // guards what follows
	files    []unwrittenFile // oldest first. The kernel holds back puts that outrun the disk, which bounds them
	bytes    int64
	bytesMax int64
}

type unwrittenFile struct {
	path  string
	bytes int64
}

func startTrickle(bytesMax int64) *trickle {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	t := &trickle{added: make(chan struct{}, 1), bytesMax: bytesMax, stop: func() { cancel(); running.Wait() }}
	running.Go(func() {
		for ctx.Err() == nil {
			if file, due := t.next(); due {
				file.write(ctx)
				continue
			}
			select {
			case <-t.added:
			case <-ctx.Done():
			}
		}
	})
	return t
}

func (t *trickle) add(path string, bytes int64) {
	if bytes < writeback.PieceBytes {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.files, t.bytes = append(t.files, unwrittenFile{path, bytes}), t.bytes+bytes
	wait.Wake(t.added)
}

func (t *trickle) next() (file unwrittenFile, due bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if due = t.bytes > t.bytesMax; due {
		file, t.files, t.bytes = t.files[0], t.files[1:], t.bytes-t.files[0].bytes
	}
	return file, due
}

func (u unwrittenFile) write(ctx context.Context) {
	file, err := os.Open(u.path)
	if err != nil {
		return // it has been deleted
	}
	defer file.Close()
	for at := int64(0); at < u.bytes && ctx.Err() == nil; at += writeback.PieceBytes {
		_ = writeback.Start(file, at, writeback.PieceBytes) // its put was answered long ago, and promised no sync
	}
}
