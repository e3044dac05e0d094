package head

import (
	"encoding/json"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A Snapshot names the objects that hold the whole state at one entry.
//
// Its own objects have all the keys. They have the large values too, but for those that it leaves to its Layers, which
// are earlier snapshots. A version needs no pointer to its layer: it is in the first that is not from before its revision.
type Snapshot struct {
	Cluster uint64         `json:"cluster,string"`
	Epoch   entry.Epoch    `json:"epoch"`  // of its writer
	Serial  uint64         `json:"serial"` // never repeats within the epoch
	At      entry.Position `json:"at"`
	Wall    int64          `json:"wall"`   // of that entry
	Weight  int64          `json:"weight"` // bytes of keys and values, uncompressed
	Parts   int            `json:"parts"`
	// Partial says that it lacks some large values. Only a manifest's Salvage does.
	Partial bool `json:"partial,omitempty"`
	// Outline says that it has no large values. Only a manifest's Outlines do.
	Outline bool `json:"outline,omitempty"`
	Inheritance
}

// An Inheritance is what a snapshot leaves to earlier ones. That of a whole snapshot is zero.
type Inheritance struct {
	Layers Layers `json:"layers,omitzero"`
	// Inherited is how much of the snapshot's Weight is in them.
	Inherited int64 `json:"inherited,omitempty"`
}

// LayersMax bounds the earlier snapshots that one builds on.
const LayersMax = 3

// Layers are oldest first, and the rest of the array is zero. Each was built on just those before it.
type Layers [LayersMax]Layer

// A Layer is an earlier snapshot of the same cluster.
type Layer struct {
	Epoch  entry.Epoch    `json:"epoch"`
	Serial uint64         `json:"serial"`
	At     entry.Position `json:"at"`
	Wall   int64          `json:"wall"`
	Weight int64          `json:"weight"` // its OwnWeight
	Parts  int            `json:"parts"`
}

// List returns those that are not zero.
func (l Layers) List() []Layer {
	if i := slices.Index(l[:], Layer{}); i >= 0 {
		return l[:i]
	}
	return l[:]
}

func (l Layers) MarshalJSON() ([]byte, error) { return json.Marshal(l.List()) }

// Through returns the last revision whose values are left to l, or 0.
func (l Layers) Through() (revision int64) {
	for _, layer := range l {
		revision = max(revision, layer.At.Revision)
	}
	return revision
}

// OwnWeight returns how much of s's Weight is in its own objects.
func (s Snapshot) OwnWeight() int64 { return s.Weight - s.Inherited }

// AsLayer returns what a later snapshot says of s.
func (s Snapshot) AsLayer() Layer {
	return Layer{s.Epoch, s.Serial, s.At, s.Wall, s.OwnWeight(), s.Parts}
}

// Chain returns the snapshots whose objects s needs: its layers, and then itself.
// The Weight of a layer is its OwnWeight.
func (s Snapshot) Chain() []Snapshot {
	var (
		chain  []Snapshot
		before Layers
	)
	for i, l := range s.Layers.List() {
		chain = append(chain, Snapshot{Cluster: s.Cluster, Epoch: l.Epoch, Serial: l.Serial, At: l.At, Wall: l.Wall, Weight: l.Weight, Parts: l.Parts, Inheritance: Inheritance{Layers: before}})
		before[i] = l
	}
	return append(chain, s)
}

// Is reports whether s and other name the same objects of their own, though either may be known only as a layer.
func (s Snapshot) Is(other Snapshot) bool {
	return s.Cluster == other.Cluster && s.Epoch == other.Epoch && s.Serial == other.Serial && s.At == other.At
}

// Shares reports whether some object is needed by both s and other.
func (s Snapshot) Shares(other Snapshot) bool { return s.Chain()[0].Is(other.Chain()[0]) }

// WithLayers returns the snapshots, behind those of their layers that are not among them. Each comes once.
func WithLayers(snapshots []Snapshot) (all []Snapshot) {
	for _, s := range snapshots {
		for _, layer := range s.Chain() {
			if !slices.ContainsFunc(snapshots, layer.Is) && !slices.ContainsFunc(all, layer.Is) {
				all = append(all, layer)
			}
		}
	}
	return append(all, snapshots...)
}

// A Draft is an unfinished snapshot. Its objects and its layers' are not deleted, and only its writers read them.
type Draft struct {
	Name  string      `json:"name"`  // what theirs begin with
	Epoch entry.Epoch `json:"epoch"` // in which it was begun
	// Outline has its keys, and the serial before its own. A draft that v0.2.0 stored has none, and is given up.
	Outline Snapshot `json:"outline,omitzero"`
	// PartBytes is the weight at which each of its parts ends.
	PartBytes int `json:"part_bytes,omitempty"`
	Inheritance
}

// Snapshot returns what d will be, but for the count of its parts.
func (d Draft) Snapshot() Snapshot {
	s := d.Outline
	s.Serial, s.Parts, s.Outline, s.Inheritance = s.Serial+1, 0, false, d.Inheritance
	return s
}
