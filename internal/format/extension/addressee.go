package extension

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/incoming"
)

// AddresseeKey is the metadata that has a call's Addressee.
const AddresseeKey = "cairn-for"

// ErrOtherMember turns away a write's sole copy that is meant for another member. The balancer may have given it to that one too.
var ErrOtherMember = status.Error(codes.Unavailable, "cairn: a balancer has brought a write that is meant for another node")

// An Addressee is the node that a call is meant for, by the view on its connection. A balancer that ends HTTP/2 can take it to another.
type Addressee struct {
	Home      uint64 // the View's Identity, or its Cluster if it had none
	Recovered uint64
	Member    uint64
}

func (a Addressee) String() string { return fmt.Sprintf("%x-%x-%x", a.Home, a.Recovered, a.Member) }

// AddresseeOf returns that of an incoming call, if it names one.
func AddresseeOf(ctx context.Context) (a Addressee, named bool) {
	values := incoming.Values(ctx, AddresseeKey)
	if len(values) == 0 {
		return a, false
	}
	next := func(text string) (uint64, string) {
		digits, rest, _ := strings.Cut(text, "-")
		n, _ := strconv.ParseUint(digits, 16, 64)
		return n, rest
	}
	rest := values[0]
	a.Home, rest = next(rest)
	a.Recovered, rest = next(rest)
	a.Member, _ = next(rest)
	return a, true
}

// SharesHistoryWith reports whether a node with the view v can stand in for a.
func (v *View) SharesHistoryWith(a Addressee) bool {
	return a.Home != 0 && (a.Home == v.Identity || a.Home == v.Cluster) && v.Recovered >= a.Recovered && !v.ReadOnly
}

// Encoding is the grpc-encoding of a call that has an Addressee. It leaves messages as they are. Any server
// that would ignore the Addressee, as etcd does, knows no such encoding, and so refuses the call.
const Encoding = "cairn-addressed"

// MetStranger reports whether err is from a server that does not know Encoding, or the call's service.
// A node says "unknown method" of whatever it does not serve.
func MetStranger(err error) bool {
	if status.Code(err) != codes.Unimplemented {
		return false
	}
	text := status.Convert(err).Message()
	return strings.Contains(text, Encoding) || strings.HasPrefix(text, "unknown service ")
}

// TicketKey is the metadata that has the Ticket of a write's sole copy.
const TicketKey = "cairn-ticket"

// A Ticket lets one call in, at the process whose View named the Book. Its client counts the serials from 1.
type Ticket struct {
	Book   string
	Serial uint64
}

func (t Ticket) String() string { return t.Book + "-" + strconv.FormatUint(t.Serial, 16) }

// ParseTicket reads what String wrote. Anything else gives a ticket that no process takes.
func ParseTicket(text string) Ticket {
	book, digits, _ := strings.Cut(text, "-")
	serial, err := strconv.ParseUint(digits, 16, 64)
	if err != nil {
		return Ticket{}
	}
	return Ticket{book, serial}
}

// LacksTicket reports whether an incoming call names an addressee, and has no ticket. A balancer may deliver it
// twice, so it is no sole copy, whatever its sender says.
func LacksTicket(ctx context.Context) bool {
	return len(incoming.Values(ctx, AddresseeKey)) > 0 && len(incoming.Values(ctx, TicketKey)) == 0
}
