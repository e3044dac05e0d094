package proxy

import (
	"cmp"
	"time"

	"github.com/cairn-kv/cairn/internal/base/admission"
	"github.com/cairn-kv/cairn/internal/base/memory"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

const (
	// memoryBytesMin leaves room for the largest request, and for a list of 30 MB.
	memoryBytesMin = 128 << 20
	// memoryBytesDefault is used if Config.MemoryBytes is 0. It has room for a whole fleet.
	memoryBytesDefault = 2 << 30
	// The default limits allow one connection and one stream for each memoryPerStream of memory. A stream on
	// a connection of its own takes about 30 KiB, most of it three goroutine stacks, and up to
	// grpcserver.WindowBytesMin more. One address may have three quarters of the streams, which then take
	// about a third of the memory.
	memoryPerStream = 96 << 10
	// backlogBytes is room for about a hundred unanswered requests on a stream. No account counts that
	// memory, so it is kept small. Further requests, and any one that is larger, wait in the server, where
	// they count towards their caller's bytes in flight.
	backlogBytes = 16 << 10
	// unreadInterval is how long a caller may read next to nothing, while other responses wait for memory,
	// before its call is ended. A gRPC client sends no window updates while it works on a response, which may
	// have 256 KiB, so this allows for a reader as slow as 85 KB/s. It cannot be much longer, because the
	// other responses wait this long for each group of callers that never read. See
	// journal/285-callers-that-do-not-read.md.
	unreadInterval = 3 * time.Second
)

// splitMemory derives from MemoryBytes every limit that the operator has not set. It returns the root
// account, and the credit from which the nodes' responses are paid for. Requests get an eighth of the memory,
// and responses three eighths.
func (c *Config) splitMemory() (root *memory.Account, credit *grpcserver.Credit, err error) {
	limits := &c.API.Limits
	for _, r := range []admission.Resource{admission.Connections, admission.Streams} {
		limits[r] = cmp.Or(limits[r], min(c.MemoryBytes/memoryPerStream, admission.Defaults[r]))
	}
	limits[admission.Bytes] = cmp.Or(limits[admission.Bytes], min(c.MemoryBytes/8, admission.Defaults[admission.Bytes]))
	root = memory.New("the proxy", c.MemoryBytes)
	inflight := limits[admission.Bytes]
	c.API.Memory, err = root.Child("requests", memory.Limits{Reserve: min(inflight, c.MemoryBytes/8), Max: inflight})
	if err != nil {
		return nil, nil, err
	}
	credit, err = grpcserver.NewCredit(root, c.MemoryBytes/8*3)
	return root, credit, err
}

// shouldEndUnread reports whether to end a call whose caller does not read, and counts the call if so. Such a
// call is ended only if other responses are waiting for memory. If its client ever reads again, it resumes
// its watches.
func (p *Proxy) shouldEndUnread() bool {
	starved := p.credit.Starved()
	if starved {
		p.monitor.unread.Inc()
	}
	return starved
}
