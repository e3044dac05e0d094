package load

import (
	"bytes"
	"fmt"

	"github.com/cairn-kv/cairn/bench/internal/wire"
	"github.com/cairn-kv/cairn/bench/internal/workload"
)

// A listing judges the keys of one list, as they come.
type listing struct {
	ledger *ledger
	span   workload.Span
	next   workload.Key // of those that are no jobs
	last   []byte
	jobs   map[*write]bool // by their creations
}

func newListing(l *ledger, span workload.Span) *listing {
	return &listing{ledger: l, span: span, next: span.First, jobs: map[*write]bool{}}
}

// place checks that a key belongs next. It returns its creation if it is a job, and otherwise its number.
func (l *listing) place(name []byte) (creation *write, k workload.Key, err error) {
	if creation = l.ledger.creationOf(name); creation != nil && l.span.Contains(creation.key) && bytes.Compare(l.last, name) < 0 {
		l.jobs[creation], l.last = true, name
		return creation, 0, nil
	}
	if l.next == l.span.End || !bytes.Equal(name, l.ledger.fleet.Name(l.next)) || bytes.Compare(l.last, name) >= 0 {
		return nil, 0, fmt.Errorf("a list of %q has %q after %q", l.span.Prefix, name, l.last)
	}
	l.next, l.last = l.next+1, name
	return nil, l.next - 1, nil
}

// add checks the next key and its value.
func (l *listing) add(kv wire.KeyValue, revision int64) error {
	creation, k, err := l.place(kv.Key)
	switch {
	case err != nil:
	case creation != nil:
		_, err = l.ledger.observe(kv)
	default:
		_, err = l.ledger.checkRead(k, kv, revision, revision)
	}
	return err
}

// end checks that no key was left out, and that no job is too many.
func (l *listing) end(revision int64) error {
	if l.next != l.span.End {
		return fmt.Errorf("a list of %q ends before %q", l.span.Prefix, l.ledger.fleet.Name(l.next))
	}
	return l.ledger.checkJobs(l.jobs, l.span, revision)
}
