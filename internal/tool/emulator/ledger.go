package emulator

import (
	"maps"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/bucket"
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

// A requestLog keeps the log and the counters.
type requestLog struct {
	mu       sync.Mutex // guards the fields below, and the rows in log
	rows     []*Request
	total    map[Operation]Usage
	byClient map[string]map[Operation]Usage
}

func newRequestLog() *requestLog {
	return &requestLog{total: map[Operation]Usage{}, byClient: map[string]map[Operation]Usage{}}
}

// begin dates, logs and counts a request.
func (l *requestLog) begin(r *Request) {
	l.mu.Lock()
	defer l.mu.Unlock()
	r.Start = time.Now()
	if len(l.rows) == logRequestsMax {
		l.rows = l.rows[1:]
	}
	l.rows = append(l.rows, r)
	l.count(r, Usage{Requests: 1})
}

func (l *requestLog) applied(r *Request) {
	l.mu.Lock()
	defer l.mu.Unlock()
	r.Applied = time.Now()
}

func (l *requestLog) answered(r *Request, status int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	r.Status = status
}

func (l *requestLog) transferred(r *Request, bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.count(r, Usage{Bytes: bytes})
}

func (l *requestLog) count(r *Request, more Usage) {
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

func (l *requestLog) counters() Counters {
	l.mu.Lock()
	defer l.mu.Unlock()
	c := Counters{Total: maps.Clone(l.total), ByClient: map[string]map[Operation]Usage{}}
	for client, usage := range l.byClient {
		c.ByClient[client] = maps.Clone(usage)
	}
	return c
}

func (l *requestLog) since(t time.Time) []Request {
	l.mu.Lock()
	defer l.mu.Unlock()
	rows := []Request{}
	for _, r := range l.rows {
		if !r.Start.Before(t) {
			rows = append(rows, *r)
		}
	}
	return rows
}
