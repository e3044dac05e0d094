package admin

import (
	"regexp"

	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/cairn-kv/cairn/internal/base/quota"
)

// liveHeap asks for go_gc_heap_live_bytes, which the parts below should add up to.
var liveHeap = collectors.GoRuntimeMetricsRule{Matcher: regexp.MustCompile("^/gc/heap/live:bytes$")}

// What clients' structures take, with their goroutines' stacks.
const (
	connectionBytes = 16 << 10
	streamBytes     = 16 << 10
	watcherBytes    = 512
)

// memory estimates the parts of the live heap. TestWhatIsCountedAddsUpToTheLiveHeap keeps them true.
func (out emitter) memory(v *nodeState) {
	part := func(name string, bytes int64) {
		out.labelled("memory_used_bytes", "An estimate of what each part holds in memory, without garbage.", float64(bytes), "part", name)
	}
	if !v.Restoring {
		part("keys", v.state.MemoryBytes())
		part("deleted_keys", v.state.VacantBytes())
		part("request_ids", v.state.RequestBytes())
	}
	if v.history != nil {
		h := v.history()
		part("recent", h.Records)
		part("index", h.Index)
		part("buffers", h.Buffers)
	}
	part("values", v.values.MemoryBytes)
	part("watchers", v.watches.Watchers*watcherBytes+v.watches.QueuedBytes)
	if u := v.usage; len(u) > int(quota.Bytes) {
		part("clients", u[quota.Connections].Held*connectionBytes+u[quota.Streams].Held*streamBytes+u[quota.Bytes].Held)
	}
}
