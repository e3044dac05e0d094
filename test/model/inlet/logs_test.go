// Package inlet has two models of relaying (protocol/relay.go, routes.go and routehealth.go): of what a relayed
// message may do to a log, and of whether a node can be left on a path that has failed.
package inlet

import (
	"testing"

	"github.com/cairn-kv/cairn/test/model/search"
)

// Of three voters, the first leads epoch 1 and the second may win epoch 2. A leader sends any part of its log to
// any other node, directly or through any third, so every choice of inlets is covered. It may do so at any time, even
// when it is deposed, which stands for messages that are late or out of order. No confirmed entry may be lost, and
// no node may show one that is not confirmed. Disks, the bucket and changes of the voters are left out.

const (
	nodes  = voters + 1 // the last is a learner
	voters = 3
	quorum = 2
	epochs = 2 // node e-1 leads epoch e
	logMax = 2 // 3 makes 16 million states
	direct = -1
)

// logRules are the shipped ones, if none of the mistakes is set.
type logRules struct {
	fillsByIndex, passesSeal, passesGap, acksForZone, usesOwnEpoch, showsUnmatched bool
}

// A log has each entry's epoch, and then zeros.
type log [logMax]int8

func (l log) length() (n int8) {
	for n < logMax && l[n] != 0 {
		n++
	}
	return n
}

func (l log) through(index int8) log {
	clear(l[index:])
	return l
}

// holds reports whether l has other's position at that index. A position has a checksum of all before it.
func (l log) holds(other log, index int8) bool { return l.through(index) == other.through(index) }

func (l log) outranks(other log) bool {
	ours, theirs := l[max(l.length()-1, 0)], other[max(other.length()-1, 0)]
	return ours > theirs || ours == theirs && l.length() > other.length()
}

type message struct {
	epoch, to, via            int8 // there is no message if the epoch is 0
	after, through, committed int8
	leaders                   log // stands for the two positions
	entries                   log
	relayed                   bool
}

type logState struct {
	logs      [nodes]log
	refuses   [nodes]bool // epoch 1, having sealed it or seen the next
	shown     [nodes]log
	led       [epochs + 1]log
	matched   [epochs + 1][nodes]int8 // of which a leader may learn at any later time
	committed [epochs + 1]int8
	network   message
}

func (s *logState) unsafe() bool {
	history := s.led[1].through(s.committed[1])
	if s.led[2] != (log{}) && !s.led[2].holds(history, s.committed[1]) {
		return true
	}
	if s.committed[2] > 0 {
		history = s.led[2].through(s.committed[2])
	}
	holders := 0
	for n, shown := range s.shown {
		if !history.holds(shown, shown.length()) {
			return true
		}
		if n < voters && s.logs[n].holds(history, history.length()) {
			holders++
		}
	}
	return holders < quorum // a later takeover could miss it
}

func (r logRules) steps(s *logState, step search.Step[logState]) {
	step("the first leader appends", !s.refuses[0] && s.led[1].length() < logMax-1, func(s *logState) { s.extend(1) })
	for n := range int8(voters) {
		step("a voter seals", true, func(s *logState) { s.refuses[n] = true })
		step("the second takes over", n != 1 && s.refuses[n] && s.refuses[1] && s.led[2] == log{}, func(s *logState) {
			if s.logs[n].outranks(s.logs[1]) {
				s.logs[1] = s.logs[n]
			}
			s.extend(2)
		})
	}
	for epoch := int8(1); epoch <= epochs; epoch++ {
		s.leading(epoch, step)
	}
	m := s.network
	step("a message is lost", m.epoch != 0, func(s *logState) { s.network = message{} })
	step("an inlet passes a message on", m.epoch != 0 && m.via != direct && r.canFill(s, m), func(s *logState) { r.relay(s, &s.network) })
	step("a message arrives", m.epoch != 0 && m.via == direct, func(s *logState) {
		s.network = message{}
		r.receive(s, m)
	})
}

func (s *logState) extend(epoch int8) {
	l := &s.logs[epoch-1]
	l[l.length()] = epoch
	s.led[epoch], s.matched[epoch][epoch-1] = *l, l.length()
}

func (s *logState) leading(epoch int8, step search.Step[logState]) {
	led, leader := s.led[epoch], epoch-1
	for index := s.committed[epoch] + 1; index <= led.length(); index++ {
		holders := 0
		for _, matched := range s.matched[epoch][:voters] {
			if matched >= index {
				holders++
			}
		}
		step("a leader commits", holders >= quorum && led[index-1] == epoch, func(s *logState) { s.committed[epoch] = index })
	}
	if led == (log{}) || s.network.epoch != 0 {
		return
	}
	for to := range int8(nodes) {
		for via := int8(direct); via < nodes; via++ {
			for through := range led.length() + 1 {
				for after := range through + 1 {
					step("a leader sends", to != leader && via != leader && via != to, func(s *logState) {
						s.network = message{epoch, to, via, after, through, s.committed[epoch], led.through(through), led.through(through), false}
					})
				}
			}
		}
	}
}

func (r logRules) canFill(s *logState, m message) bool {
	own := s.logs[m.via]
	return m.through == m.after || own.holds(m.leaders, m.through) || r.fillsByIndex && own.holds(m.leaders, m.after) && own.length() >= m.through
}

func (r logRules) relay(s *logState, m *message) {
	if m.through > m.after {
		m.entries = s.logs[m.via].through(m.through)
		if r.acksForZone {
			s.matched[m.epoch][m.to] = max(s.matched[m.epoch][m.to], m.through)
		}
	}
	if r.usesOwnEpoch && s.matched[2][m.via] > 0 {
		m.epoch = 2
	}
	m.via, m.relayed = direct, r.passesSeal || r.passesGap // no shipped rule for the log asks how it came
}

func (r logRules) receive(s *logState, m message) {
	own, matched := &s.logs[m.to], &s.matched[m.epoch][m.to]
	if m.epoch == 1 && s.refuses[m.to] && !(m.relayed && r.passesSeal) {
		return
	}
	s.refuses[m.to] = s.refuses[m.to] || m.epoch == 2
	if !own.holds(m.leaders, m.after) && !(m.relayed && r.passesGap && own.length() >= m.after) {
		return
	}
	for i := m.after; i < m.through; i++ {
		if !own.holds(m.entries, i+1) {
			*own = own.through(i)
			own[i] = m.entries[i]
		}
	}
	*matched = max(*matched, m.through)
	index := min(m.committed, *matched)
	if r.showsUnmatched {
		index = min(m.committed, own.length())
	}
	if index > s.shown[m.to].length() {
		s.shown[m.to] = own.through(index)
	}
}

func TestRelayingLosesNothingAndShowsOnlyWhatIsConfirmed(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	t.Parallel()
	trace, states := search.Shortest(logState{}, logRules{}.steps, (*logState).unsafe)
	if trace != "" {
		t.Fatal("\n" + trace)
	}
	t.Logf("%d states", states)
}

func TestEachMistakeInRelayingIsCaught(t *testing.T) {
	t.Parallel()
	for name, r := range map[string]logRules{
		"an inlet fills in whatever it has at those indexes":         {fillsByIndex: true},
		"a relayed message gets past a seal":                         {passesSeal: true},
		"a node leaves it to the inlet to check where the logs meet": {passesGap: true},
		"an inlet acknowledges for its zone":                         {acksForZone: true},
		"an inlet passes a message on as its own leader's":           {usesOwnEpoch: true},
		"a commit that overtakes the entries shows an older tail":    {showsUnmatched: true},
	} {
		if trace, _ := search.Shortest(logState{}, r.steps, (*logState).unsafe); trace == "" {
			t.Errorf("not caught: %s", name)
		}
	}
}
