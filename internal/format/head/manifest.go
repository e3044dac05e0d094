package head

import (
	"encoding/base64"
	"fmt"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A Manifest says which of the bucket's immutable objects are live. Its methods
// return a new one and leave the old intact.
//
// Every entry after Floor, through Tip, is in exactly one live chunk. The newest
// chunks are named here, and the rest by way of Index, so a Manifest stays small
// however long the history is.
type Manifest struct {
	// Tip is the last entry that the bucket holds.
	Tip entry.Position `json:"tip"`
	// Floor is where history starts: at the oldest snapshot or, while it is
	// zero, at the empty state.
	Floor entry.Position `json:"floor,omitzero"`
	// Prelude is zero, or has the changes of the floor's own revision.
	Prelude Prelude `json:"prelude,omitzero"`
	// Snapshots are oldest first.
	Snapshots []Snapshot `json:"snapshots,omitempty"`
	// Salvage is zero, or a Partial snapshot that may have the last copies of some values.
	Salvage Snapshot `json:"salvage,omitzero"`
	// Draft is zero, or a snapshot that is being written, and that any leader can go on with.
	Draft Draft `json:"draft,omitzero"`
	// Outline is zero, or has the keys of a later state than any snapshot or the draft. It only shortens a restore.
	Outline Snapshot `json:"outline,omitzero"`
	// Index is the newest index, or zero. It names the earlier ones.
	Index Index `json:"index,omitzero"`
	// Chunks follow Index, and end at Tip.
	Chunks []Chunk `json:"chunks,omitempty"`
	// TailFoldered says that every chunk which could follow Tip is Foldered. It holds
	// from when a leader that uses folders has flushed an entry of its own epoch.
	TailFoldered bool `json:"tail_foldered,omitempty"`
	// Encryption is the keys that the objects may be under, if they are encrypted. New ones are under the first.
	Encryption []KeyID `json:"encryption,omitempty"`
}

// A Prelude is the stretch of history that led up to the floor's revision. It is kept below the
// floor while a watch may start at that revision. One that began before the compaction is also owed the values that it replaced.
type Prelude struct {
	// Snapshot is where it starts, or zero for the empty state.
	Snapshot Snapshot `json:"snapshot,omitzero"`
	// Chunk is its last, and holds that revision. Those before are live too, though nothing names them.
	Chunk Chunk `json:"chunk"`
}

// Exists reports whether p is not zero.
func (p Prelude) Exists() bool { return p != Prelude{} }

// Spans reports whether a chunk that ends with that entry may be one of p's.
func (p Prelude) Spans(last entry.Index) bool {
	return p.Snapshot.At.Index < last && last <= p.Chunk.Last.Index
}

// A Chunk names an object that holds the entries after After, through Last.
type Chunk struct {
	Cluster uint64         `json:"cluster,string"`
	Epoch   entry.Epoch    `json:"epoch"` // of its writer
	After   entry.Position `json:"after"`
	Last    entry.Position `json:"last"`
	Wall    int64          `json:"wall"`   // of the last entry
	Weight  int64          `json:"weight"` // bytes of entries, uncompressed and without previous values
	// The summaries of its entries lie between the offsets Summary and Footer, after its values.
	// Those are equal if it has nothing but whole records.
	Summary int64 `json:"summary"`
	Footer  int64 `json:"footer"`
	Bytes   int64 `json:"bytes"`
	// KeysWeight is the size of its list of keys, uncompressed. That can be thousands of times its stored size.
	KeysWeight int64 `json:"keys_weight"`
	// Omitted is a hash of which previous values its writer did not have at hand, or 0
	// if it had all. It is part of the name, so one name never stands for two objects.
	Omitted uint64 `json:"omitted,string,omitempty"`
	// Foldered says that its object is in the folder of its thousand entries. Formats 10 and 11 had no such folders.
	Foldered bool `json:"foldered,omitempty"`
	// Apart says that its long values are in blocks of their own, which end at Summary. Formats 10 and 11 had none.
	Apart bool `json:"apart,omitempty"`
	// Inline, if not empty, is the whole object, which the bucket may lack until
	// the chunk moves to an index. One put thus both stores and names a few writes.
	Inline Inline `json:"inline,omitempty"`
}

// Uploaded returns c as it is named once the bucket has its object.
func (c Chunk) Uploaded() Chunk {
	c.Inline = ""
	return c
}

// InlineBytesMax is about the most that a head carries of its chunks' objects.
const InlineBytesMax = 128 << 10

// Inline is immutable bytes, which are stored as base64.
type Inline string

func (i Inline) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, []byte(i)), nil
}

func (i *Inline) UnmarshalText(text []byte) error {
	b, err := base64.StdEncoding.AppendDecode(nil, text)
	*i = Inline(b)
	return err
}

// An Index names an object that lists a gapless run of chunks, and the keys
// that changed in them.
type Index struct {
	Cluster uint64         `json:"cluster,string"`
	Epoch   entry.Epoch    `json:"epoch"`  // of its writer
	Serial  uint64         `json:"serial"` // never repeats within the epoch
	Level   int            `json:"level"`  // 0, or one more than that of the indexes merged into it
	After   entry.Position `json:"after"`
	Last    entry.Position `json:"last"`
	Wall    int64          `json:"wall"` // of the last entry
	Keys    int64          `json:"keys"` // the offset at which its list of chunks ends
	Bytes   int64          `json:"bytes"`
	// KeysWeight is as a Chunk's.
	KeysWeight int64 `json:"keys_weight"`
}

// NewestSnapshot returns the last of the Snapshots, or zero.
func (m Manifest) NewestSnapshot() Snapshot {
	if len(m.Snapshots) == 0 {
		return Snapshot{}
	}
	return m.Snapshots[len(m.Snapshots)-1]
}

// Outlines returns the draft's and m's own, as far as they exist, oldest first. None is older than any of the Snapshots.
func (m Manifest) Outlines() []Snapshot {
	return slices.DeleteFunc([]Snapshot{m.Draft.Outline, m.Outline}, func(s Snapshot) bool { return !s.Outline })
}

// FirstRevision returns the oldest revision whose changes are sure to be retained.
func (m Manifest) FirstRevision() int64 {
	if m.Prelude.Exists() {
		return m.Floor.Revision
	}
	return m.Floor.Revision + 1
}

// SnapshotsAndSalvage returns all that m has in the form of a snapshot, above the floor or at it.
func (m Manifest) SnapshotsAndSalvage() []Snapshot {
	if !m.Salvage.Partial {
		return m.Snapshots
	}
	return append(slices.Clip(m.Snapshots), m.Salvage)
}

// InlineBytes returns the size of the objects that m itself carries.
func (m Manifest) InlineBytes() (bytes int64) {
	for _, c := range m.Chunks {
		bytes += int64(len(c.Inline))
	}
	return bytes
}

// WithoutInline returns m as it is once the bucket has all its chunks' objects.
func (m Manifest) WithoutInline() Manifest {
	m.Chunks = slices.Clone(m.Chunks)
	for i, c := range m.Chunks {
		m.Chunks[i] = c.Uploaded()
	}
	return m
}

// Extend returns m with a gapless run of chunks added at its tip.
func (m Manifest) Extend(run []Chunk) Manifest {
	for _, c := range run {
		if c.After != m.Tip {
			panic(fmt.Sprintf("head: chunk after %v does not follow the tip %v", c.After, m.Tip))
		}
		m.Tip = c.Last
		m.TailFoldered = m.TailFoldered || c.Foldered && c.Last.Epoch == c.Epoch
	}
	m.Chunks = slices.Concat(m.Chunks, run)
	return m
}

// An Amendment is housekeeping's change to a manifest. It never moves the tip,
// and applying it twice is the same as once. Zero fields change nothing.
type Amendment struct {
	// Needs is the index that the tip must have reached first.
	Needs entry.Index
	// Index becomes the newest, and takes the place of the chunks that it lists.
	Index Index
	// Snapshots replaces the list.
	Snapshots []Snapshot
	// Salvage, Draft and Outline replace the manifest's, and may point to zero.
	Salvage *Snapshot
	Draft   *Draft
	Outline *Snapshot
	// Floor drops the history up to there. It is the oldest of Snapshots.
	Floor entry.Position
	// Prelude goes with Floor. If that rises, it replaces the manifest's even if it is zero.
	Prelude Prelude
	// DropPrelude leaves the manifest without one.
	DropPrelude bool
	// Encryption replaces the list.
	Encryption []KeyID
}

// Amend returns m with a applied.
func (m Manifest) Amend(a Amendment) Manifest {
	if a.Index != (Index{}) {
		m.Index = a.Index
	}
	if a.Snapshots != nil {
		m.Snapshots = a.Snapshots
	}
	if a.Encryption != nil {
		m.Encryption = a.Encryption
	}
	if a.Salvage != nil {
		m.Salvage = *a.Salvage
	}
	if a.Draft != nil {
		m.Draft = *a.Draft
	}
	if a.Outline != nil {
		m.Outline = *a.Outline
	}
	if m.Outline.At.Index <= max(m.NewestSnapshot().At.Index, m.Draft.Outline.At.Index) {
		m.Outline = Snapshot{}
	}
	if a.Floor.Index > m.Floor.Index {
		m.Floor, m.Prelude = a.Floor, a.Prelude
	}
	if a.DropPrelude {
		m.Prelude = Prelude{}
	}
	if m.Index.Last.Index <= m.Floor.Index {
		m.Index = Index{}
	}
	for len(m.Chunks) > 0 && m.Chunks[0].Last.Index <= max(m.Index.Last.Index, m.Floor.Index) {
		m.Chunks = m.Chunks[1:]
	}
	if err := m.Check(); err != nil {
		panic(fmt.Sprintf("head: amendment %+v: %v", a, err))
	}
	return m
}

// Check returns an error unless m leads from its floor to its tip without a gap.
func (m Manifest) Check() error {
	end := m.Tip
	for _, c := range slices.Backward(m.Chunks) {
		if c.Last != end {
			return fmt.Errorf("a chunk ends at %v, not %v", c.Last, end)
		}
		end = c.After
	}
	if m.Index != (Index{}) {
		if m.Index.Last != end {
			return fmt.Errorf("the index ends at %v, not %v", m.Index.Last, end)
		}
	} else if end.Index > m.Floor.Index {
		return fmt.Errorf("no chunks lead from the floor %v to %v", m.Floor, end)
	}
	if m.Floor.Index > 0 && (len(m.Snapshots) == 0 || m.Snapshots[0].At != m.Floor) {
		return fmt.Errorf("no snapshot is at the floor %v", m.Floor)
	}
	if last := m.Prelude.Chunk.Last; m.Prelude.Exists() && (last.Revision != m.Floor.Revision || last.Index > m.Floor.Index) {
		return fmt.Errorf("the prelude ends at %v, which does not lead to the floor %v", last, m.Floor)
	}
	for _, s := range m.Outlines() {
		if s.At.Index > m.Tip.Index {
			return fmt.Errorf("the outline at %v is past the tip %v", s.At, m.Tip)
		}
	}
	for _, s := range m.Snapshots {
		if s.Partial || s.Outline {
			return fmt.Errorf("the snapshot at %v lacks values", s.At)
		}
		if s.At.Index > m.Tip.Index {
			return fmt.Errorf("the snapshot at %v is past the tip %v", s.At, m.Tip)
		}
	}
	return nil
}
