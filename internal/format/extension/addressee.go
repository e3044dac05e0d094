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
