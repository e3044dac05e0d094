package sim

import (
	"slices"

	"github.com/cairn-kv/cairn/internal/replication/replica"
)

// shelfState is what a restoring process has on its disk, in files that end with it.
type shelfState struct {
	shelf      []*shelved
	shelfFails bool
}

type shelved struct {
	p    *process
	data []byte
}

func (p *process) Shelve(pieces [][]byte) replica.Shelved {
	if p.shelfFails || p.node.diskFull() {
		return nil
	}
	s := &shelved{p, slices.Concat(pieces...)}
	p.shelf = append(p.shelf, s)
	return s
}

func (s *shelved) Take() []byte {
	s.Drop()
	return s.data
}

func (s *shelved) Drop() {
	i := slices.Index(s.p.shelf, s)
	if i < 0 {
		s.p.w.fail("%v frees shelved writes twice", s.p.self)
	}
	s.p.shelf = slices.Delete(s.p.shelf, i, i+1)
}
