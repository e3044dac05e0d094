package remote

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
)

const (
	// A new connection waits this long for a lookup, and then takes the addresses of the last one.
	lookupPatience = 100 * time.Millisecond
	// The system gives each name server 5 s. A lookup that has taken this long gets a rival, which gives each only as long again.
	nameServerPatience = 300 * time.Millisecond
	// An address that has not answered in this time is joined by the next, as in RFC 8305.
	addressPatience = 250 * time.Millisecond
)

// A dialer opens connections that wait for no single name server, and for no single address.
type dialer struct {
	lookups []func(ctx context.Context, host string) ([]net.IPAddr, error) // the usual one, and its rival
	connect func(ctx context.Context, network, address string) (net.Conn, error)

	mu    sync.Mutex // guards hosts, and their fields
	hosts map[string]*host
}

// A host is what is known of a name. There are few: the store's, and perhaps a proxy's.
type host struct {
	addresses []net.IPAddr
	err       error           // of the last lookup
	looking   context.Context // ends with the lookup that is under way, or is nil
	lateAt    time.Time       // for that lookup
}

func newDialer() *dialer {
	// Without StrictErrors, a name whose answer is slow would give way to the next in the search list, which is another host.
	impatient := &net.Resolver{PreferGo: true, StrictErrors: true, Dial: impatiently(new(net.Dialer).DialContext)}
	return &dialer{
		lookups: []func(context.Context, string) ([]net.IPAddr, error){net.DefaultResolver.LookupIPAddr, impatient.LookupIPAddr},
		connect: (&net.Dialer{Control: limitUnsent}).DialContext,
		hosts:   map[string]*host{},
	}
}

// impatiently has a resolver go on to its next name server after nameServerPatience.
func impatiently(dial func(context.Context, string, string) (net.Conn, error)) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err == nil {
			time.AfterFunc(nameServerPatience, func() { conn.Close() })
		}
		return conn, err
	}
}

func (d *dialer) dial(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, StallTimeout)
	defer cancel()
	name, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	addresses, err := d.resolve(ctx, name)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	addresses = spread(addresses)
	return staggered(ctx, len(addresses), addressPatience, func(ctx context.Context, i int) (net.Conn, error) {
		return d.connect(ctx, network, net.JoinHostPort(addresses[i].String(), port))
	}, func(spare net.Conn) { spare.Close() })
}

// resolve looks the name up each time, so that a change of address is followed whenever the name servers are well.
func (d *dialer) resolve(ctx context.Context, name string) ([]net.IPAddr, error) {
	d.mu.Lock()
	h := cmp.Or(d.hosts[name], new(host))
	if d.hosts[name] = h; h.looking == nil {
		looking, done := context.WithTimeout(context.Background(), StallTimeout)
		h.looking, h.lateAt = looking, time.Now().Add(lookupPatience)
		go func() { defer done(); d.lookUp(looking, name, h) }()
	}
	looking, late := h.looking, (<-chan time.Time)(nil)
	if len(h.addresses) > 0 {
		late = time.After(time.Until(h.lateAt))
	}
	d.mu.Unlock()

	select {
	case <-looking.Done():
	case <-late:
	case <-ctx.Done():
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(h.addresses) == 0 {
		return nil, cmp.Or[error](h.err, &net.DNSError{Name: name, Err: "no name server has answered", IsTimeout: true})
	}
	return h.addresses, nil
}

// lookUp keeps h's addresses through any failure but the answer that there is no such name.
func (d *dialer) lookUp(ctx context.Context, name string, h *host) {
	found, err := staggered(ctx, len(d.lookups), nameServerPatience, func(ctx context.Context, i int) ([]net.IPAddr, error) {
		return d.lookups[i](ctx, name)
	}, func([]net.IPAddr) {})
	d.mu.Lock()
	defer d.mu.Unlock()
	if failure, ok := errors.AsType[*net.DNSError](err); err == nil || ok && failure.IsNotFound {
		h.addresses = found
	}
	h.err, h.looking = err, nil
}

// spread returns the addresses in a random order, so that the copies of a request take different paths.
// IPv4 and IPv6 take turns, beginning with the one that the system prefers, since all of one may be unreachable.
func spread(addresses []net.IPAddr) (order []net.IPAddr) {
	var families [2][]net.IPAddr
	for _, i := range rand.Perm(len(addresses)) {
		family := 0
		if (addresses[i].IP.To4() == nil) != (addresses[0].IP.To4() == nil) {
			family = 1
		}
		families[family] = append(families[family], addresses[i])
	}
	for i := range addresses {
		for _, family := range families {
			if i < len(family) {
				order = append(order, family[i])
			}
		}
	}
	return order
}

// staggered makes up to n tries, each when the one before has failed or has taken patience. It returns
// the first success, or else the first try's error. Any later success goes to discard.
func staggered[T any](ctx context.Context, n int, patience time.Duration, try func(context.Context, int) (T, error), discard func(T)) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		tries    sync.WaitGroup
		first    sync.Once
		winner   T
		decided  bool
		failures = make([]error, n)
	)
	for i := 0; i < n && (i == 0 || ctx.Err() == nil); i++ {
		trying, ended := context.WithCancel(ctx)
		tries.Go(func() {
			defer ended()
			var value T
			if value, failures[i] = try(ctx, i); failures[i] != nil {
				return
			}
			won := false
			if first.Do(func() { winner, won, decided = value, true, true; cancel() }); !won {
				discard(value)
			}
		})
		_ = wait.Sleep(trying, patience) // which ends early with the try
	}
	tries.Wait()
	if decided {
		return winner, nil
	}
	return winner, failures[0]
}
