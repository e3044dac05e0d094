package protocol

import (
	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/format/setting"
)

// Env is the world. No method blocks or calls back before it returns. Each done
// is called exactly once, as an input: between Advance and Settle.
type Env interface {
	// Send may lose or delay a message, but never duplicates one.
	Send(to string, m Message)
	// AddPeer says where a node listens. Forget says that it has left.
	AddPeer(n head.Node)
	RemovePeer(name string)

	// WriteLog makes a change to the local log durable. One is in flight at a time.
	WriteLog(w LogWrite, done func(error))

	// Each of these is one attempt. Puts of the head and of chunks must stop as
	// soon as the machine's Permit no longer covers them. An attempt must end if it
	// stops moving, and must not end only because it is slow.
	ReadHead(done func(head.Version, error))
	PutHead(h head.Head, over string, done func(etag string, err error))
	// PutChunk calls built, as an input, once it holds only the object and no record.
	PutChunk(epoch entry.Epoch, after entry.Position, records []entry.Record, built func(bytes int64), done func(head.Chunk, error)) (cancel func())
	PutNode(n head.Node, done func(head.NodeVersion, error))  // never lands on top of a later call's
	FindNode(n head.Node, done func(head.NodeVersion, error)) // the zero one, unless a put of n has landed
	ReadNodes(except string, done func([]head.Node, error))   // some, even with an error

	// These return the zero Position if they find nothing. See traces.go.
	TraceSuccessor(h head.Head, thousands []entry.Index, done func(entry.Position, error)) // an entry of a later epoch that has gone on from h
	TraceFlush(h head.Head, done func(entry.Position, error))                              // the tip of a later head

	// These are for chunks that h does not name. See tail.go and amnesia.go.
	TraceNext(h head.Head, done func(Traces, error)) // of those that begin just after its tip
	TraceTail(h head.Head, beyond entry.Index, done func(Traces, error))
	// ReadTail may give some entries with an error. Its result tells how many of the chunks' bytes have arrived so far.
	ReadTail(chunks []bucket.Object, after entry.Position, done func([]*entry.Entry, error)) (arrived func() int64)

	// HasHistory reports whether h's history is shown to have all of those positions.
	HasHistory(h head.Head, all []entry.Position, done func(bool, error))

	// NoteNode passes on a record that its node has sent, so that ReadNodes need not fetch it.
	NoteNode(v head.NodeVersion)

	// InlineChunk makes a chunk for the head to carry, at once and without I/O.
	InlineChunk(epoch entry.Epoch, after entry.Position, records []entry.Record) head.Chunk
	// UploadInline puts the objects of the inline ones among chunks, under the Permit.
	UploadInline(epoch entry.Epoch, chunks []head.Chunk, done func(error))

	// SpillChunks adds chunks to the spill on the local disk, durably: some, even with an error. One call is in flight at a time. The
	// Env may delete a spilled chunk once HeadChanged has reported a tip at or past its end.
	SpillChunks(after entry.Position, chunks [][]entry.Record, done func([]head.Chunk, error))
	// CopySpilled is SpillChunks for the next few chunks of another node's spill. It reports whether that has more.
	CopySpilled(from string, after entry.Position, done func(copied []head.Chunk, more bool, err error)) (cancel func())
	// PutSpilled is PutChunk for the records of a spilled chunk that follow after.
	PutSpilled(epoch entry.Epoch, after entry.Position, c head.Chunk, built func(bytes int64), done func(head.Chunk, error)) (cancel func())

	// SaveLog puts the spill and the log in the bucket, for `cairn recover`. It needs no Permit.
	SaveLog(log head.SavedLog, entries []*entry.Entry, done func(error))

	// HeadChanged reports each newer head that this node learns of.
	HeadChanged(h head.Head)
}

// App is what the log is applied to.
type App interface {
	// Stage applies the log's next entry, out of clients' sight.
	Stage(e *entry.Entry) entry.Record
	// Prepare reports whether Stage would be quick for the log's next entry. If not,
	// it begins the work beside the steps, and is to be asked again in later ones.
	Prepare(e *entry.Entry) (ready bool)
	// DropAfter undoes Stage for the entries after index.
	DropAfter(index entry.Index)
	// Publish lets clients see the entries through index, which are committed.
	Publish(index entry.Index)
	// Overrides returns the settings that committed entries have set, and whether a staged entry changes them.
	Overrides() (_ setting.Values, changing bool)
	// Stamp returns the stamp for the next entry.
	Stamp() entry.Stamp
	// Defer takes a flushed entry that leaves the log during a restore, and the
	// position that it follows. The app may drop it, at the cost of another restore.
	Defer(after entry.Position, e *entry.Entry)
	// Load reads the head and the state at its tip from the bucket, as Env would, and
	// applies the deferred entries that go on from there. Calling adopt drops everything
	// staged, and returns the position of the newest committed state that the app has.
	Load(done func(v head.Version, adopt func() entry.Position, err error))
	// LoadSpilled is Load without the bucket, if the spill goes on from the app's committed state.
	LoadSpilled(done func(adopt func() entry.Position, err error))
}

// A Start is what a process finds when it starts.
type Start struct {
	// Head must have been read after the local log was opened.
	Head head.Version
	// Guest says that another node has lent Head. The first App.Load must give the state that came with it. See guest.go.
	Guest bool
	// Base and Entries are the local log, all of it synced.
	Base    entry.Position
	Entries []*entry.Entry
	// Spilled are the chunks on the local disk that go on from the head's tip.
	Spilled []head.Chunk
	// Incarnations are those that the disk remembers.
	Incarnations []entry.Incarnation
	// DiskFailed says that the local log takes no appends until it is replaced.
	DiskFailed bool
}

// Last returns where the local log ends.
func (s *Start) Last() entry.Position {
	if n := len(s.Entries); n > 0 {
		return s.Entries[n-1].Position
	}
	return s.Base
}

// Mark returns what the local log proves of its cluster's head. A process must not
// start from a head that fails its Check.
func (s *Start) Mark(cluster uint64) head.Mark {
	tip := s.Base
	// The log is trimmed of spilled entries too, and then only the spill's start is known to be flushed.
	if n := len(s.Spilled); n > 0 && s.Spilled[0].After.Index < tip.Index && tip.Index <= s.Spilled[n-1].Last.Index {
		tip = s.Spilled[0].After
	}
	return head.Mark{Cluster: cluster, Epoch: s.Last().Epoch, Tip: tip}
}
