package frontend

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/extension"
)

func TestATicketIsTakenOnceInWhateverOrderTheyCome(t *testing.T) {
	// So few make no more gaps than are kept, and so many do.
	for serials, losesSome := range map[int]bool{2 * gapsMax: false, 20 * gapsMax: true} {
		var book ticketBook
		random, taken := rand.New(rand.NewPCG(1, 2)), map[uint64]bool{0: true}
		for range 3 * serials {
			serial := random.Uint64N(uint64(serials))
			took := book.take(serial)
			if took && taken[serial] || !took && !taken[serial] && !losesSome || len(book.gaps) > gapsMax {
				t.Fatalf("%d of %d, taken before: %t, now: %t, with %d gaps", serial, serials, taken[serial], took, len(book.gaps))
			}
			taken[serial] = taken[serial] || took
		}
	}
}

func TestATicketIsGoodOnlyWhereItsBookIsOpen(t *testing.T) {
	own, other := newTicketOffice(), newTicketOffice()
	book := own.open()
	other.open()
	if err := other.take(extension.Ticket{Book: book, Serial: 1}); !errors.Is(err, extension.ErrOtherMember) {
		t.Errorf("another process says %v", err)
	}
	if err := own.take(extension.Ticket{Book: book, Serial: 1}); err != nil {
		t.Error(err)
	}
	own.close(book)
	if err := own.take(extension.Ticket{Book: book, Serial: 2}); !errors.Is(err, errTicketSpent) {
		t.Errorf("once it is closed: %v", err)
	}
}

func BenchmarkTicket(b *testing.B) {
	office := newTicketOffice()
	ticket := extension.Ticket{Book: office.open()}
	for b.Loop() {
		ticket.Serial++
		if err := office.take(extension.ParseTicket(ticket.String())); err != nil {
			b.Fatal(err)
		}
	}
}
