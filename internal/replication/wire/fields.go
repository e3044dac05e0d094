package wire

import (
	"fmt"

	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/replication/replica"
)

// message visits m's fields and returns its type's byte. One list of fields
// serves both directions, so that they cannot drift apart.
func (c *coder) message(m protocol.Message) byte {
	switch m := m.(type) {
	case *protocol.Append:
		c.append(m)
		return 0
	case *protocol.Ack:
		c.ack(m)
		return 1
	case *protocol.AppendReject:
		numbers(c, &m.Epoch)
		c.flags(&m.Sealed, &m.ReachesBucket)
		numbers(c, &m.Line)
		return 2
	case *protocol.LeaderStatus:
		numbers(c, &m.Epoch)
		c.position(&m.Last)
		numbers(c, &m.LostAt)
		c.flags(&m.Lost, &m.Resigned, &m.Stands, &m.Leaving, &m.HearsYou, &m.Tried)
		c.text(&m.Successor)
		numbers(c, &m.Line)
		numbers(c, &m.Sealed)
		return 3
	case *protocol.Seal:
		numbers(c, &m.Epoch)
		numbers(c, &m.Attempt)
		numbers(c, &m.Voter)
		numbers(c, &m.LostAt)
		c.position(&m.Tip)
		numbers(c, &m.Through)
		numbers(c, &m.Line)
		c.flags(&m.Final)
		return 4
	case *protocol.SealReply:
		numbers(c, &m.Attempt)
		c.position(&m.Last)
		c.flags(&m.Led, &m.Remembers, &m.HoldsTip, &m.Trusted, &m.Final)
		return 5
	case *protocol.Fetch:
		numbers(c, &m.Attempt)
		c.position(&m.After)
		return 6
	case *protocol.Fetched:
		numbers(c, &m.Attempt)
		c.flags(&m.Spilled)
		c.entries(&m.Entries, false)
		return 7
	case *protocol.Leave:
		return 8
	case *replica.Request:
		c.requestHeader(m)
		c.proposal(&m.Proposal)
		return requestKind
	case *replica.Reply:
		numbers(c, &m.Serial)
		numbers(c, &m.Committed)
		c.flags(&m.Busy, &m.Parked, &m.Mixed)
		c.result(&m.Verdict)
		return 10
	case *Damage:
		c.text(&m.Object)
		return 11
	case *protocol.Relay:
		c.text(&m.To)
		c.position(&m.Through)
		c.message(&m.Append)
		return 12
	case *protocol.Relayed:
		c.text(&m.Leader.Name)
		numbers(c, &m.Leader.Incarnation)
		c.message(&m.Append)
		return 13
	case *Halt:
		numbers(c, &m.Poll)
		c.position(&m.Last)
		c.position(&m.Confirmed)
		c.flags(&m.Answers)
		return 14
	case *Trouble:
		numbers(c, &m.Level)
		c.text(&m.Text)
		return 15
	case *protocol.Recorded:
		c.record(&m.Record)
		return 16
	case *Lists:
		c.revisions(&m.GoOn)
		c.revisions(&m.Ended)
		return 17
	case *protocol.Dismissal:
		numbers(c, &m.Winner, &m.Over)
		numbers(c, &m.Attempt)
		numbers(c, &m.Voter)
		c.flags(&m.Early)
		return 18
	case *protocol.Custody:
		numbers(c, &m.Epoch)
		numbers(c, &m.Probe)
		c.position(&m.Committed)
		c.flags(&m.Backed)
		c.entries(&m.Entries, false)
		return 19
	case *protocol.Vouch:
		numbers(c, &m.Epoch)
		numbers(c, &m.Probe)
		c.position(&m.Last)
		c.position(&m.Committed)
		c.flags(&m.Lacks)
		return 20
	case *protocol.Interest:
		c.filter(&m.Filter)
		return 21
	}
	panic(fmt.Sprintf("wire: %T is not a message", m))
}

func (c *coder) append(m *protocol.Append) {
	numbers(c, &m.Epoch)
	numbers(c, &m.Round, &m.Probe)
	numbers(c, &m.Committed, &m.Spilled, &m.KeepAfter)
	c.position(&m.After)
	open := m.Line != protocol.Line{}
	c.flags(&m.Oldest, &m.HearsYou, &m.Accepting, &m.Ailing, &m.Adrift, &m.Putting, &open, &m.NamesRest)
	if open {
		numbers(c, &m.Line.Award)
		numbers(c, &m.Line.Until, &m.Line.QuorumAt)
	}
	c.memberState(&m.Standing)
	c.head(&m.Head)
	filtered := m.Interest != 0
	if c.flags(&m.MayThin, &filtered); filtered {
		numbers(c, &m.Interest)
	}
	c.entries(&m.Entries, m.MayThin)
}

func (c *coder) ack(m *protocol.Ack) {
	numbers(c, &m.Epoch)
	numbers(c, &m.Round, &m.Probe, &m.HeadCounter, &m.RecordSerial)
	numbers(c, &m.Matched, &m.Synced, &m.Settled)
	numbers(c, &m.StalledFor)
	c.position(&m.Last)
	hasZone, hasAt := m.Zone != "", m.At != 0
	c.flags(&m.Gap, &m.Restoring, &m.Leaving, &m.ReachesBucket, &m.DiskFull, &hasZone, &hasAt, &m.Diskless)
	spares := m.SparePercent != 0
	if c.flags(&m.Light, &m.HasRoom, &spares); spares {
		numbers(c, &m.SparePercent)
	}
	c.settings(&m.Settings)
	if hasZone {
		c.text(&m.Zone)
	}
	if hasAt {
		numbers(c, &m.At)
	}
}

// requestHeader visits the fields before a request's proposal.
func (c *coder) requestHeader(m *replica.Request) {
	numbers(c, &m.Epoch)
	numbers(c, &m.Serial)
	// A request has no flags, so Diskless is the last bit of the age.
	age := m.Age &^ 1
	if m.Diskless {
		age++
	}
	if numbers(c, &age); c.decoding {
		m.Age, m.Diskless = age&^1, age&1 != 0
	}
}
