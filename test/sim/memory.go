package sim

import (
	"cmp"
	"context"
	"log/slog"
	"reflect"
	"slices"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/replica"
)

// memoryInterval is how often memory is measured. Whatever piles up does so while
// it waits for the bucket or a peer, and so for longer than this.
const memoryInterval = 500 * ms

// checkMemory fails if a process holds more than it has room for beside its live
// keys: entries, the values that they replaced, and chunks on their way up.
func (w *world) checkMemory() {
	for _, p := range w.processes() {
		held, uploading := reachableBytes(p.replica), p.uploadingBytes()
		if held+uploading > w.memoryBytes && p.replica.Route().Queueing {
			// Writes whose values have been loaded wait for room in the backlog, in a window of their own.
			held = max(reachableBytes(p.replica, loadedWrites(p.replica)...), held-w.config.WindowBytes)
		}
		if held+uploading > w.memoryBytes {
			w.fail("out of memory: beside its live keys %v holds %d bytes of records and %d of uploads, and has room for %d",
				p.self, held, uploading, w.memoryBytes)
		}
	}
}

// An upload is a chunk's object that a process is putting.
type upload struct {
	ctx   context.Context
	bytes int64
}

// uploadingBytes leaves out the uploads that were cancelled. A real one would have
// returned at once, but a task does not wake early from its sleep.
func (p *process) uploadingBytes() (bytes int64) {
	for u := range p.uploads {
		if u.ctx.Err() == nil {
			bytes += u.bytes
		}
	}
	return bytes
}

// uncounted is what a replica points to that has other bounds: the live keys, its
// clients' requests, and the simulation.
var uncounted = []reflect.Type{
	reflect.TypeFor[*store.State](), reflect.TypeFor[*replica.Call](), reflect.TypeFor[*replica.Request](),
	reflect.TypeFor[*process](), reflect.TypeFor[*shelved](), reflect.TypeFor[*slog.Logger](),
}

// reachableBytes adds up the byte slices that r keeps alive, counting each byte
// once. It follows r's pointers, because the mistakes to be found are in the very
// sums that r keeps of its memory. It does not follow those that are to be left out.
func reachableBytes(r *replica.Replica, leftOut ...pointer) (bytes int64) {
	m := memoryWalk{seen: map[pointer]bool{}}
	for _, p := range leftOut {
		m.seen[p] = true
	}
	m.walk(reflect.ValueOf(r))
	slices.SortFunc(m.spans, func(a, b span) int { return cmp.Compare(a.start, b.start) })
	var end uintptr
	for _, s := range m.spans {
		if s.end > end {
			bytes, end = bytes+int64(s.end-max(s.start, end)), s.end
		}
	}
	return bytes
}

func loadedWrites(r *replica.Replica) (writes []pointer) {
	for _, write := range reflect.ValueOf(r).Elem().FieldByName("loaded").Seq2() {
		writes = append(writes, pointer{write.Pointer(), write.Type()})
	}
	return writes
}

type memoryWalk struct {
	seen  map[pointer]bool
	spans []span
}

// A pointer has a type since a struct and its first field share an address.
type pointer struct {
	address uintptr
	to      reflect.Type
}

type span struct{ start, end uintptr }

func (m *memoryWalk) walk(v reflect.Value) {
	switch v.Kind() {
	case reflect.Pointer:
		if p := (pointer{v.Pointer(), v.Type()}); !v.IsNil() && !m.seen[p] && !slices.Contains(uncounted, p.to) {
			m.seen[p] = true
			m.walk(v.Elem())
		}
	case reflect.Interface:
		m.walk(v.Elem())
	case reflect.Struct:
		for i := range v.NumField() {
			m.walk(v.Field(i))
		}
	case reflect.Map:
		for items := v.MapRange(); items.Next(); {
			m.walk(items.Value())
		}
	case reflect.Array:
		m.walkItems(v)
	case reflect.Slice:
		if v.Type().Elem().Kind() == reflect.Uint8 {
			m.spans = append(m.spans, span{v.Pointer(), v.Pointer() + uintptr(v.Len())})
			return
		}
		m.walkItems(v)
	}
}

func (m *memoryWalk) walkItems(v reflect.Value) {
	for i := range v.Len() {
		m.walk(v.Index(i))
	}
}
