package store

import (
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/auth"
)

// A Provenance is the part of a state that says where its writes can have come from. It can be followed without any key.
type Provenance struct {
	At     entry.Index
	Source Source
	Policy *auth.Policy
}

// Provenance returns s's.
func (s *State) Provenance() Provenance { return Provenance{s.position.Index, s.source, s.policy} }

// Apply brings p up to an entry, unless it has it already.
func (p *Provenance) Apply(e *entry.Entry) error {
	if e.Index <= p.At {
		return nil
	}
	fx, err := decodeEffects(e.Effects)
	if err == nil {
		s := State{source: p.Source, policy: p.Policy}
		s.applyEffects(&effects{source: fx.source, policy: fx.policy, policyChange: fx.policyChange})
		*p = Provenance{e.Index, s.source, s.policy}
	}
	return err
}

// Made reports whether a revision is etcd's.
func (s Source) Made(revision int64) bool { return s.Importing() || revision <= s.SwitchedAt }
