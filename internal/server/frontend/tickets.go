package frontend

import (
	"crypto/rand"
	"slices"
	"strings"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/format/extension"
)

// A write's sole copy is not logged if it changes nothing. If a balancer delivered it twice, the second could be applied
// after the first had answered that its compare failed. So it carries a ticket, which only one process takes, and only once.

const (
	// gapsMax bounds the runs of tickets that a book keeps open for calls that others have passed. A call that comes later still is sent again.
	gapsMax = 512
	// nameChars of base 32 are 60 random bits. A book's name has that many for the process, and as many of its own.
	nameChars = 12
)

var errTicketSpent = status.Error(codes.Unavailable, "cairn: this copy of the write has come twice, or too late")

// A ticketOffice has a book for each client that follows the cluster.
type ticketOffice struct {
	name string

	mu    sync.RWMutex // guards books
	books map[string]*ticketBook
}

func newTicketOffice() *ticketOffice {
	return &ticketOffice{name: rand.Text()[:nameChars], books: map[string]*ticketBook{}}
}

// open returns the name of a new book, which lasts until it is closed.
func (o *ticketOffice) open() string {
	name := o.name + rand.Text()[:nameChars]
	o.mu.Lock()
	defer o.mu.Unlock()
	o.books[name] = new(ticketBook)
	return name
}

func (o *ticketOffice) close(name string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.books, name)
}

// take fails unless t is from one of o's books, and has not been taken before.
func (o *ticketOffice) take(t extension.Ticket) error {
	if !strings.HasPrefix(t.Book, o.name) {
		return extension.ErrOtherMember
	}
	o.mu.RLock()
	book := o.books[t.Book]
	o.mu.RUnlock()
	if book == nil || !book.take(t.Serial) {
		return errTicketSpent
	}
	return nil
}

// A ticketBook knows which serials are yet to be taken. They start at 1, and arrive nearly in order.
type ticketBook struct {
	mu      sync.Mutex // guards the rest
	highest uint64
	gaps    []gap // below highest, in order
}

// A gap is the serials that lie strictly between two.
type gap struct{ after, before uint64 }

func (b *ticketBook) take(serial uint64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if serial > b.highest {
		b.keep(len(b.gaps), gap{b.highest, serial})
		b.highest = serial
		return true
	}
	for i, g := range slices.Backward(b.gaps) {
		if g.after < serial && serial < g.before {
			b.gaps = slices.Delete(b.gaps, i, i+1)
			b.keep(i, gap{serial, g.before})
			b.keep(i, gap{g.after, serial})
			return true
		}
	}
	return false
}

// keep puts g in that place, unless it is empty. The oldest gap makes room.
func (b *ticketBook) keep(i int, g gap) {
	if g.before-g.after <= 1 {
		return
	}
	if b.gaps = slices.Insert(b.gaps, i, g); len(b.gaps) > gapsMax {
		b.gaps = slices.Delete(b.gaps, 0, 1)
	}
}
