package loop

import (
	"os"
	"sync/atomic"

	"github.com/cairn-kv/cairn/internal/base/wait"
)

// A Worker is a task that others wake, and that writes to a disk with no thread waiting for that.
// Where the system cannot do so it is an ordinary goroutine, whose writes block.
type Worker struct {
	disk  atomic.Pointer[disk] // is nil unless it is being served on the loop
	due   atomic.Bool          // Wake has been called since Await last returned
	idle  atomic.Bool          // it is in Await
	woken chan struct{}        // ends that wait, if there is no disk
}

// NewWorker returns one that has yet to be served.
func NewWorker() *Worker { return &Worker{woken: make(chan struct{}, 1)} }

// Serve is as a Conn's. Only work may call the other methods, but for Wake.
func (w *Worker) Serve(work func()) {
	d := newDisk()
	if d == nil {
		work()
		return
	}
	defer d.close()
	defer w.disk.Store(nil)
	d.bell.serve(func() {
		d.bell.task.blocksAside = true
		w.disk.Store(d)
		work()
	})
}

// Wake ends the present call of Await, or else the next. It never waits.
func (w *Worker) Wake() {
	if w.due.Store(true); !w.idle.Load() {
		return
	}
	if d := w.disk.Load(); d != nil {
		d.wake()
	} else {
		wait.Wake(w.woken)
	}
}

// Await returns once Wake has been called.
func (w *Worker) Await() {
	w.idle.Store(true)
	defer w.idle.Store(false)
	for !w.due.Swap(false) {
		if d := w.disk.Load(); d != nil {
			d.bell.task.await()
		} else {
			<-w.woken
		}
	}
}

// StepAside has the work go on off the loop, until it next waits for Wake or for a write. A nil Worker does nothing.
func (w *Worker) StepAside() {
	if w == nil {
		return
	}
	if d := w.disk.Load(); d != nil {
		d.stepAside()
	}
}

// WriteSynced returns once b is durable at that place in f. Both are as a write past the page cache needs them, and the file's
// blocks exist already. If it reports false it has written nothing.
func (w *Worker) WriteSynced(f *os.File, b []byte, at int64) (tried bool, err error) {
	if d := w.disk.Load(); d != nil {
		if tried, err = d.writeSynced(int(f.Fd()), b, at); err != nil {
			return true, &os.PathError{Op: "write", Path: f.Name(), Err: err}
		}
	}
	return tried, nil
}
