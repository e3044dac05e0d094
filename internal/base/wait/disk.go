package wait

import (
	"sync/atomic"
	"time"
)

// A Disk runs I/O that its callers can do without. I/O cannot be canceled, and a disk that hangs must not hang them.
type Disk struct {
	// Timeout is how long a caller waits. Zero means for ever.
	Timeout time.Duration
	overdue atomic.Int64 // calls that have outlasted it, and are still running
}

// Try runs do, and reports whether it ended in time. Otherwise do outlives the call, and
// until it ends no more is begun.
func (d *Disk) Try(do func()) bool {
	if d.Timeout == 0 {
		do()
		return true
	}
	if d.overdue.Load() > 0 {
		return false
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		do()
	}()
	select {
	case <-done:
		return true
	case <-time.After(d.Timeout):
	}
	d.overdue.Add(1)
	go func() {
		<-done
		d.overdue.Add(-1)
	}()
	return false
}
