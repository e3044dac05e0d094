package head

// A Block is the revisions from Start up to End, which only one history may use.
type Block struct {
	Start int64 `json:"start"`
	End   int64 `json:"end"`
}

// Contains reports whether revision is one of b's.
func (b Block) Contains(revision int64) bool { return b.Start <= revision && revision < b.End }

// A Ledger is the object `revisions`. It says which blocks a cluster has. A cluster and
// all that descend from it by restores are a family, and take their blocks from one ledger.
type Ledger struct {
	Family uint64 `json:"family,string"`
	// Home is the URL of the prefix that has the family's ledger, or empty if this is that one.
	Home string `json:"home,omitempty"`
	// MovedTo is the URL of the prefix to which the family's ledger has gone, with the cluster that had it.
	MovedTo string `json:"moved_to,omitempty"`
	// Next is the end of the last block that is known here to have been given out.
	Next int64 `json:"next"`
	// Own are this cluster's blocks, lowest first.
	Own []Block `json:"own"`
	// Files is what is left of the block at which its snapshot files for etcd start.
	Files Block `json:"files,omitzero"`
}

// IsHome reports whether a family takes its blocks from this very ledger.
func (l *Ledger) IsHome() bool { return l.Family != 0 && l.Home == "" && l.MovedTo == "" }

// BlockOf returns the cluster's block that holds revision, or else the next, or nil if it is past them all.
func (l *Ledger) BlockOf(revision int64) *Block {
	for i := range l.Own {
		if revision < l.Own[i].End {
			return &l.Own[i]
		}
	}
	return nil
}

// Encode returns the ledger's stored form.
func (l *Ledger) Encode() []byte { return wrap(l) }

// DecodeLedger checks and decodes a stored ledger.
func DecodeLedger(b []byte) (Ledger, error) {
	var l Ledger
	if err := unwrap(b, &l); err != nil {
		return Ledger{}, err
	}
	return l, nil
}
