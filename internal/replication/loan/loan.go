// Package loan lets a node start during an outage of the bucket. A follower lends it a head and a
// committed state, and the records that lead from the head's tip to that state, which go to its spill.
// It then has what a restore would have left it. A running node that is behind borrows only the backlog.
// docs/reference/formats/peer.md has the encoding.
package loan

import (
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// A Loan is what a process starts from in the bucket's stead.
type Loan struct {
	Head  head.Version
	State *store.State
	// Note is whatever else the lender's driver has to tell the borrower's.
	Note []byte
}

// A question is one of these, the borrower's name, and the position of the state. An empty answer is a refusal.
const (
	askOffer byte = iota
	askMeta
	askKeys
	askBacklog
	askLacks
)
