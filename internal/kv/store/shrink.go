package store

// shrinkKeysMin is the least number of keys whose memory is worth a look at every page.
const shrinkKeysMin = 256

// shrink lets go of what deleted keys have left behind, each time that half of the keys have gone:
// the hints, which fill again as keys are looked up, and the pages that have no version left.
// Nobody else has seen t yet, and it is not being written to.
func (t *keyTable) shrink(residentBytes int64) {
	if t.peak = max(t.peak, t.len()); t.peak < shrinkKeysMin || t.len() > t.peak/2 || t.versions.undone != nil {
		return
	}
	t.peak, t.hints = t.len(), new(hints)
	// No state of a new generation has a write to undo, so in it a page of empty cells is as good as none.
	g := t.versions.nextGeneration(t.slots, residentBytes)
	t.pagedSlots = 0
	for i := range g.pages {
		if p := g.pages[i].Load(); p != nil && p.empty() {
			g.pages[i].Store(nil)
			g.made[i/64].And(^(1 << (i % 64)))
		} else if p != nil {
			t.pagedSlots += pageCells
		}
	}
	t.versions.generation = g
}

func (p *page) empty() bool {
	for i := range p {
		if p[i].version.Load() != nil {
			return false
		}
	}
	return true
}

// What a key that is gone may leave behind.
const (
	hintBytes     = 24
	cellBytes     = 16
	freeSlotBytes = 5
)

// VacantBytes estimates the memory that deleted keys have left for new ones to use. It depends on how
// this process came by s, so it is no part of the quota, on which all nodes must agree.
func (s *State) VacantBytes() int64 {
	t := &s.keys
	return int64(hintBytes*max(t.peak-t.len(), 0) + cellBytes*max(t.peak-t.len(), t.pagedSlots-t.len(), 0) + freeSlotBytes*(t.slots-t.len()))
}

// RequestBytes estimates the memory that the remembered requests take.
func (s *State) RequestBytes() int64 { return int64(s.requests.count) * s.requests.bytesEach() }
