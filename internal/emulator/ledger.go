package emulator

import (
	"maps"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/internal/bucket"
)

// An Operation is a kind of request, as S3's price list tells them apart.
type Operation string

const (
	Get    Operation = "get" // HEAD too
	Put    Operation = "put"
	List   Operation = "list"
	Delete Operation = "delete"
)

func (o Operation) writes() bool { return o == Put || o == Delete }

// A Request is one row of the emulator's log. It appears when the request's
// headers arrive, and is filled in as the request proceeds.
type Request struct {
	Start     time.Time        `json:"start"`
	Client    string           `json:"client"` // the access key id; empty if unsigned
	Operation Operation        `json:"operation"`
	Object    string           `json:"object"` // the name within the bucket; for a list, the prefix
	Condition bucket.Condition `json:"condition,omitzero"`
	Status    int              `json:"status"`           // 0 while there is no answer, and for good if none was sent
	Applied   time.Time        `json:"applied,omitzero"` // when a put or delete took effect; zero if it has not
}

// Usage is what a bill is made from. Failed requests count too.
type Usage struct {
	Requests int64 `json:"requests"`
	Bytes    int64 `json:"bytes"` // of bodies received by puts, and sent by gets and lists
}

// Counters hold the usage since the emulator started.
type Counters struct {
	Total       map[Operation]Usage            `json:"total"`
	ByClient    map[string]map[Operation]Usage `json:"byClient"`
	StoredBytes int64                          `json:"storedBytes"` // now, in all buckets
}

const (
	// logRequestsMax bounds the log: the oldest rows give way.
	logRequestsMax = 100_000
	// clientsMax bounds Counters.ByClient: later clients count only in the total.
	clientsMax = 1000
)

// A ledger keeps the log and the counters.
type ledger struct {
	mu       sync.Mutex // guards the fields below, and the rows in log
	log      []*Request
	total    map[Operation]Usage
	byClient map[string]map[Operation]Usage
}

func newLedger() *ledger {
	return &ledger{total: map[Operation]Usage{}, byClient: map[string]map[Operation]Usage{}}
}

// begin dates, logs and counts a request.
func (l *ledger) begin(r *Request) {
	l.mu.Lock()
	defer l.mu.Unlock()
	r.Start = time.Now()
	if len(l.log) == logRequestsMax {
		l.log = l.log[1:]
	}
	l.log = append(l.log, r)
	l.count(r, Usage{Requests: 1})
}

func (l *ledger) applied(r *Request) {
	l.mu.Lock()
	defer l.mu.Unlock()
	r.Applied = time.Now()
}

func (l *ledger) answered(r *Request, status int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	r.Status = status
}

func (l *ledger) transferred(r *Request, bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.count(r, Usage{Bytes: bytes})
}

func (l *ledger) count(r *Request, more Usage) {
	if l.byClient[r.Client] == nil && len(l.byClient) < clientsMax {
		l.byClient[r.Client] = map[Operation]Usage{}
	}
	for _, usage := range []map[Operation]Usage{l.total, l.byClient[r.Client]} {
		if usage != nil {
			u := usage[r.Operation]
			usage[r.Operation] = Usage{u.Requests + more.Requests, u.Bytes + more.Bytes}
		}
	}
}

func (l *ledger) counters() Counters {
	l.mu.Lock()
	defer l.mu.Unlock()
	c := Counters{Total: maps.Clone(l.total), ByClient: map[string]map[Operation]Usage{}}
	for client, usage := range l.byClient {
		c.ByClient[client] = maps.Clone(usage)
	}
	return c
}

func (l *ledger) since(t time.Time) []Request {
	l.mu.Lock()
	defer l.mu.Unlock()
	rows := []Request{}
	for _, r := range l.log {
		if !r.Start.Before(t) {
			rows = append(rows, *r)
		}
	}
	return rows
}
