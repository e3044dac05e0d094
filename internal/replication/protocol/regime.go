package protocol

import "github.com/cairn-kv/cairn/internal/format/head"

// A regime is what a set of voters makes of a cluster. Most rules differ by nothing else.
//
//	            a write is confirmed by   a read is vouched for by   an epoch is closed by        without the bucket
//	bucketMode  a head that is announced  the lease                  the end of the lease         nothing is written
//	onlyVoter   the leader's disk         the lease                  that, and the same disk      writes end with the lease
//	quorumMode  a quorum's disks          a quorum                   seals, and then a dismissal  the outage lease runs
//
// In each the holder's word closes the epoch too, and the head vouches for a read unless the line of succession is open.
type regime uint8

const (
	bucketMode regime = iota
	onlyVoter
	quorumMode
)

func regimeOf(voters head.Voters) regime { return regime(min(len(voters), int(quorumMode))) }

// regime is that of the newest head.
func (m *Machine) regime() regime { return regimeOf(m.head.Voters) }

// isPair reports whether there are two voters. One seal then closes the epoch, and no majority can be cut off from the leader.
func isPair(voters head.Voters) bool { return len(voters) == 2 }

// hasSpareVoter reports whether a quorum is left without any one of h's voters, such as its leader.
func hasSpareVoter(h *head.Head) bool { return len(h.Voters) > h.Quorum }
