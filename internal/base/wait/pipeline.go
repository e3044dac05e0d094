package wait

// A Pipeline runs jobs in parallel, and returns their results in the order in
// which the jobs were started. Its owner decides how many run at once, and must
// call Drain when it stops early. The zero Pipeline is empty. A Pipeline is not
// safe for concurrent use.
type Pipeline[R any] struct{ pending []chan outcome[R] }

type outcome[R any] struct {
	result R
	err    error
}

// Len returns the number of jobs whose results have not been taken.
func (p *Pipeline[R]) Len() int { return len(p.pending) }

// Go starts job in a new goroutine.
func (p *Pipeline[R]) Go(job func() (R, error)) { go finish(p.add(), job) }

// Run is like Go, but runs job on the caller's goroutine before it returns.
func (p *Pipeline[R]) Run(job func() (R, error)) {
	// The job is added only once it has returned. If it panics, a deferred Drain must not wait for it.
	result, err := job()
	p.add() <- outcome[R]{result, err}
}

func (p *Pipeline[R]) add() chan<- outcome[R] {
	done := make(chan outcome[R], 1)
	p.pending = append(p.pending, done)
	return done
}

func finish[R any](done chan<- outcome[R], job func() (R, error)) {
	result, err := job()
	done <- outcome[R]{result, err}
}

// Next waits for the oldest job and returns its result. It also reports whether
// that job was still running when Next was called. Len must not be zero.
func (p *Pipeline[R]) Next() (result R, waited bool, err error) {
	done := p.pending[0]
	p.pending = p.pending[1:]
	waited = len(done) == 0
	o := <-done
	return o.result, waited, o.err
}

// Drain waits for the remaining jobs, and discards their results.
func (p *Pipeline[R]) Drain() {
	for _, done := range p.pending {
		<-done
	}
	p.pending = nil
}
