// Package caretaker is a model of reads between two leaders (protocol/caretaker.go and dismissal.go), and of what
// `cairn recover` waits for (tool/recovery/outage.go). It searches every state.
//
// Three nodes seal, bid, announce, dismiss, serve, change the voters and step down. A put lands at any time or never.
// A process restarts, an operator puts back a head of the first epoch, and time passes while nodes sleep and a recovery waits.
// A seal or a dismissal may be asked for at any time, and its answer may be used at any later time.
//
// Logs are left out: a read counts as stale as soon as a later epoch has opened, or a head names what its caretaker lacks.
// An announcement is one step, which test/model shows to be fair, and test/model/disklease has the process that outlives its disk.
package caretaker

import (
	"math/bits"
	"testing"

	"github.com/cairn-kv/cairn/test/model/search"
)

const (
	nodes, quorum         = 3, 2 // node 0 leads epoch 1
	shortLease, longLease = 1, 2 // in ticks
	readLease             = 3
)

// rules are the shipped ones, if none of the mistakes is set.
type rules struct {
	epochs                               int8 // the last
	restarts, changes, putsBack, timed   bool
	nobodyTakesCare, sealsAfterTheBid    bool
	dismissesNobody, oneDismissalTooFew  bool
	anyHoldersWord, wordOfACaretaker     bool
	dismissesUnannounced, obeysAnyWinner bool
	forgetsVotersInDoubt, ignoresExposed bool
	restartedVouches                     bool
	savedLogVouches, waitsOnlyForHolder  bool
	neverEnds, ignoresGaps, bidShortens  bool
	finishesUnasked                      bool
}

// A set has a bit for each node.
type set uint8

const all set = 1<<nodes - 1

func (s set) size() int { return bits.OnesCount8(uint8(s)) }

func (s set) hasQuorums(voters, inDoubt set) bool {
	return (s&voters).size() >= quorum && (inDoubt == 0 || (s&inDoubt).size() >= quorum)
}

type head struct {
	epoch, holder, lease int8
	voters               set
	puts                 int8 // by leaders, as against bids
	byNewProcess         bool
	flushed              bool // it names an entry of its own epoch
	exposes              bool // and one that its writer had not committed
}

type stage int8

const (
	idle    stage = iota
	bidding       // its bid is in doubt
	won
	announced
	opened
	serving
)

type caretaker struct {
	epoch           int8
	voters, inDoubt set
	age, quorumAge  int8 // since its last put, and since it heard a quorum
}

type node struct {
	restarted         bool // so the head names an earlier process
	sealed, dismissed int8
	stage             stage
	head, over        head // its own, and the one that it bid over
	put               head // in doubt, over its own
	told              head
	cleared           int8 // the last epoch in which it dismissed its predecessors
	care              caretaker
	unfinished        head // that it bid over, if it has stepped down with only the dismissals to do
}

type state struct {
	head, copy      head
	node            [nodes]node
	opened          int8 // the latest epoch that has
	exposedIn       int8
	putBack         bool
	asleep, saved   set
	watching        bool
	watched         int8
	sleptThrough    set
	recovered       bool
	asksForService  bool // the search has no faults but those of the bucket and the links
	dismissedInVain bool // a winner has dismissed somebody, and has given up or been sealed out before it served
}

func (s *state) where(that func(*node) bool) (found set) {
	for i := range s.node {
		if that(&s.node[i]) {
			found |= 1 << i
		}
	}
	return found
}

// closes reports whether those answers close h's epoch. A new process counts for its voter, as with --trust-disks, and as in any dismissal if it has outlived that.
func (r rules) closes(s *state, h head, spare int, answered func(*node) bool) bool {
	holder := &s.node[h.holder]
	led := holder.cleared == h.epoch || r.anyHoldersWord
	if led && holder.restarted == h.byNewProcess && (answered(holder) || r.wordOfACaretaker && holder.sealed >= h.epoch) {
		return true
	}
	answers := s.where(func(n *node) bool { return n.restarted || answered(n) })
	return (answers&h.voters).size()+spare > h.voters.size()-quorum
}

// answers reports whether node i could now answer a read as a caretaker.
func (r rules) answers(s *state, i int) bool {
	c := s.node[i].care
	vouching := s.where(func(n *node) bool { return n.dismissed < c.epoch && !n.restarted || n.restarted && r.restartedVouches }) &^ s.asleep
	return c.epoch != 0 && s.asleep>>i&1 == 0 && vouching.hasQuorums(c.voters, c.inDoubt)
}

// hasQuorum reports whether enough voters have not sealed the epoch of node i.
func (s *state) hasQuorum(i int) bool {
	l := &s.node[i]
	return s.where(func(n *node) bool { return n.sealed < l.head.epoch && !n.restarted }).hasQuorums(l.head.voters, l.put.voters)
}

func (r rules) stepDown(s *state, n *node) {

	if n.stage == serving && !r.nobodyTakesCare && (!n.put.exposes || r.ignoresExposed) {
		n.care.epoch, n.care.voters = n.head.epoch, n.head.voters
		if !r.forgetsVotersInDoubt {
			n.care.inDoubt = n.put.voters
		}
	}
	if n.stage == announced && r.restarts {
		n.unfinished = n.over
	}
	if n.stage >= won {
		s.interrupt(n.head.epoch)
		n.sealed, n.stage, n.head, n.over = max(n.sealed, n.head.epoch), idle, head{}, head{}
	}
}

// interrupt notes a blow to the winner of an epoch, if that has dismissed somebody and has yet to serve.
func (s *state) interrupt(epoch int8) {
	winning := s.where(func(n *node) bool { return n.head.epoch == epoch && (n.stage == announced || n.stage == opened) })
	s.dismissedInVain = s.dismissedInVain || s.asksForService && winning != 0 && s.where(func(n *node) bool { return n.dismissed >= epoch-1 }) != 0
}

func (r rules) seal(s *state, n *node, through int8) {
	s.interrupt(through)
	if n.head.epoch <= through {
		r.stepDown(s, n)
	}
	n.sealed = max(n.sealed, through)
}

func (r rules) dismiss(s *state, n *node, through int8) {
	r.seal(s, n, through)
	if n.dismissed = max(n.dismissed, through); n.care.epoch <= through {
		n.care = caretaker{}
	}
}

// opposes is the check of a head against a record.
func opposes(told, h head) bool {
	return told.epoch > h.epoch || told.puts > h.puts || told.epoch == h.epoch && (told.holder != h.holder || told.byNewProcess != h.byNewProcess)
}

func (r rules) steps(s *state, step search.Step[state]) {
	if s.recovered {
		return
	}
	step("the head is copied", r.putsBack && !s.putBack && s.copy.epoch == 0 && s.head.epoch == 1, func(t *state) { t.copy = s.head })
	step("the copy is put back", s.copy.epoch != 0 && s.copy != s.head, func(t *state) { t.head, t.copy, t.putBack = s.copy, head{}, true })
	for i := range nodes {
		act := func(what string, possible bool, change func(*state, *node)) {
			if possible {
				step("ABC"[i:i+1]+" "+what, true, func(t *state) {
					if change(t, &t.node[i]); t.head != s.head {
						t.watching, t.watched, t.sleptThrough, t.saved = false, 0, 0, 0
					}
				})
			}
		}
		r.puts(s, i, act)
		if s.asleep>>i&1 == 0 {
			r.takeover(s, i, act)
		}
	}
	if r.timed {
		r.time(s, step)
	}
}

type action func(what string, possible bool, change func(*state, *node))

func (r rules) puts(s *state, i int, act action) {
	n := &s.node[i]
	act("has its bid land", n.stage == bidding && s.head == n.over, func(t *state, n *node) {
		if t.head, n.stage = n.head, won; n.sealed >= n.head.epoch {
			n.stage, n.head, n.over = idle, head{}, head{}
		}
	})
	act("finds that its bid has lost", n.stage == bidding && s.head != n.over, func(_ *state, n *node) { n.stage, n.head, n.over = idle, head{}, head{} })
	act("has its put land", n.put.epoch != 0 && s.head.epoch == n.put.epoch && s.head.puts+1 == n.put.puts, func(t *state, n *node) {
		if t.head = n.put; n.put.exposes {
			t.exposedIn = n.put.epoch
		}
		if n.stage != serving {
			n.put = head{}
		}
	})
	if n.stage != serving {
		return
	}
	act("takes its put in", n.put.epoch != 0 && s.head == n.put && !n.put.exposes && s.unopposed(n.put), func(_ *state, n *node) {
		if n.put.voters != n.head.voters {
			n.told = n.put
		}
		n.head, n.put = n.put, head{}
	})
	next := n.head
	next.puts, next.flushed = next.puts+1, true
	mayPut := (r.changes || !r.putsBack) && n.put.epoch == 0 && n.head.puts == 0 && n.head.epoch < r.epochs
	act("flushes", mayPut, func(_ *state, n *node) { n.put = next })
	act("names entries that it has not committed", mayPut && r.changes, func(_ *state, n *node) { n.put = next; n.put.exposes = true })
	for _, voters := range []set{0b101, 0b110} {
		act("puts other voters", mayPut && r.changes, func(_ *state, n *node) { n.put = next; n.put.voters = voters })
	}
}

func (s *state) unopposed(h head) bool {
	return s.where(func(n *node) bool { return opposes(n.told, h) }) == 0
}

func (r rules) takeover(s *state, i int, act action) {
	n, h := &s.node[i], s.head
	act("restarts", r.restarts && s.where(func(n *node) bool { return n.restarted }) == 0, func(_ *state, n *node) { *n = node{restarted: true, told: n.told} })
	if n.stage == serving && n.head.epoch == r.epochs {
		return // it is where the first leader began
	}
	act("steps down", n.stage >= won, r.stepDown)
	act("seals", h.epoch < r.epochs, func(t *state, n *node) { r.seal(t, n, h.epoch) })
	act("seals for a bidder with a shorter lease", r.timed && h.epoch < r.epochs, func(t *state, n *node) { r.dismiss(t, n, h.epoch) })
	mayBid := (i == 1 || !r.timed) && n.stage == idle && h.epoch < r.epochs && n.sealed == h.epoch
	sealed := r.sealsAfterTheBid || r.closes(s, h, 0, func(n *node) bool { return n.sealed >= h.epoch })
	bid := func(lease int8) func(*state, *node) {
		return func(_ *state, n *node) {
			n.stage, n.over, n.head, n.unfinished = bidding, h, h, head{}
			n.head.epoch, n.head.holder, n.head.lease, n.head.flushed = h.epoch+1, int8(i), lease, false
			n.head.byNewProcess = n.restarted
		}
	}
	act("bids", mayBid && sealed, bid(h.lease))
	final := r.bidShortens && sealed || r.closes(s, h, 0, func(n *node) bool { return n.dismissed >= h.epoch })
	act("bids with a shorter lease", mayBid && r.timed && final, bid(shortLease))
	act("puts the record of its win", n.stage == won, func(_ *state, n *node) { n.told = n.head })
	act("has announced its win", n.stage == won && n.told == n.head && s.unopposed(n.head), func(_ *state, n *node) { n.stage = announced })
	for w := range s.node {
		winner := &s.node[w]
		asks := w != i && (winner.stage == announced || winner.stage == won && r.dismissesUnannounced)
		act("is dismissed by "+"ABC"[w:w+1], asks && (n.sealed < winner.head.epoch || r.obeysAnyWinner), func(t *state, n *node) { r.dismiss(t, n, winner.over.epoch) })
	}
	spare := 0
	if r.oneDismissalTooFew {
		spare = 1
	}
	dismissed := r.dismissesNobody || r.closes(s, n.over, spare, func(o *node) bool { return o == n || o.dismissed >= n.over.epoch })
	act("opens its epoch", n.stage == announced && dismissed, func(t *state, n *node) {
		r.dismiss(t, n, n.over.epoch)
		n.stage, n.cleared, n.over, t.opened = opened, n.head.epoch, head{}, max(t.opened, n.head.epoch)
		if !t.hasQuorum(i) {
			t.interrupt(n.head.epoch)
		}
	})
	late := n.unfinished
	finishes := late.epoch != 0 && (r.finishesUnasked || r.closes(s, late, 0, func(o *node) bool { return o == n || o.dismissed >= late.epoch }))
	act("finishes its dismissal, though it has stepped down", n.stage == idle && finishes, func(t *state, n *node) {
		r.dismiss(t, n, late.epoch)
		n.cleared, n.unfinished = late.epoch+1, head{}
	})
	act("serves", n.stage == opened, func(_ *state, n *node) { n.stage = serving }) // by a quorum, or by the bucket
	act("saves its log", r.timed && n.stage == idle, func(t *state, n *node) {
		if t.saved |= 1 << i; r.savedLogVouches {
			r.seal(t, n, h.epoch)
		} else {
			r.dismiss(t, n, h.epoch)
		}
	})
}

// time lets only the first leader's clocks run. A later one's would behave alike.
func (r rules) time(s *state, step search.Step[state]) {
	step("A and C sleep or wake", true, func(t *state) { t.asleep ^= 0b101; t.sleptThrough &= t.asleep })
	step("time passes", true, func(t *state) {
		if c := &t.node[0].care; c.epoch == 1 || t.node[0].stage == serving && t.node[0].head.epoch == 1 {
			c.age, c.quorumAge = min(c.age+1, readLease), min(c.quorumAge+1, longLease)
			if c.quorumAge < longLease && s.asleep&1 == 0 && (all&^s.asleep).size() >= quorum {
				c.quorumAge = 0
			}
		}
		if s.watching {
			t.watched = min(t.watched+1, readLease)
		}
	})
	step("a recovery begins to watch the head", !s.watching, func(t *state) { t.watching, t.sleptThrough = true, s.asleep })
	unheard := all &^ s.saved
	mayLead := unheard>>s.head.holder&1 == 1 || !s.head.flushed && !r.waitsOnlyForHolder
	mayServe := mayLead && (unheard&s.head.voters).size() >= quorum
	assumedStopped := unheard&^s.sleptThrough == 0
	step("the recovery ends", s.watched >= s.head.lease && (!mayServe || assumedStopped || s.watched >= readLease), func(t *state) { t.recovered, t.asleep = true, 0 })
}

func (r rules) hasLease(c caretaker) bool {
	return (c.age < readLease || r.neverEnds) && (c.quorumAge < longLease || r.ignoresGaps)
}

func (r rules) violation(s *state) string {
	for i := range s.node {
		n := &s.node[i]
		c := n.care
		if r.answers(s, i) && r.hasLease(c) && (s.opened > c.epoch || s.exposedIn == c.epoch || s.recovered && c.epoch == 1) {
			return "a stale read"
		}
		if n.stage == serving && s.hasQuorum(i) && s.head.epoch > n.head.epoch && !s.putBack {
			return "a leader could commit, though the head names another"
		}
	}
	if s.asksForService && !s.dismissedInVain && !r.servesWithoutBucket(*s) {
		return "no read is answered without the bucket, though every node is well"
	}
	return ""
}

// servesWithoutBucket reports whether a winner can finish, or else a caretaker can answer.
func (r rules) servesWithoutBucket(s state) bool {
	for i := range s.node {
		n := &s.node[i]
		if n.stage >= announced && s.hasQuorum(i) {
			return true
		}
		r.stepDown(&s, n)
	}
	for i := range s.node {
		if r.answers(&s, i) {
			return true
		}
	}
	return false
}

func (r rules) explore(sought func(*state) bool) (trace string, states int) {
	first := head{epoch: 1, lease: longLease, voters: all, flushed: true}
	start := state{head: first, opened: 1, asksForService: !r.restarts && !r.changes && !r.putsBack && !r.timed}
	start.node[0] = node{stage: serving, head: first, told: first, cleared: 1}
	return search.Shortest(start, r.steps, sought)
}

func TestReadsBetweenTwoLeadersAreFresh(t *testing.T) {
	t.Parallel()
	for name, r := range map[string]rules{
		"three epochs":            {epochs: 3},
		"changes of the voters":   {epochs: 3, changes: true},
		"restarts":                {epochs: 3, restarts: true},
		"a head that is put back": {epochs: 3, putsBack: true},
		"all of those":            {epochs: 2, restarts: true, putsBack: true, changes: true},
		"clocks and a recovery":   {epochs: 2, timed: true},
	} {
		t.Run(name, func(t *testing.T) {
			if t.Parallel(); testing.Short() && name != "all of those" {
				t.Skip("it takes several seconds")
			}
			var broken string
			trace, states := r.explore(func(s *state) bool { broken = r.violation(s); return broken != "" })
			if t.Logf("%d states", states); trace != "" {
				t.Errorf("%s:\n%s", broken, trace)
			}
		})
	}
}

func TestACaretakerOutlastsTwoWinners(t *testing.T) {
	r := rules{epochs: 3}
	if trace, _ := r.explore(func(s *state) bool { return s.head.epoch == 3 && s.node[0].care.epoch == 1 && r.answers(s, 0) }); trace == "" {
		t.Error("it never happens")
	}
}

func TestEachMistakeIsCaught(t *testing.T) {
	t.Parallel()
	for name, r := range map[string]rules{
		"nobody answers between two leaders":               {epochs: 2, nobodyTakesCare: true},
		"the seals come after the bid":                     {epochs: 2, sealsAfterTheBid: true},
		"a winner dismisses nobody":                        {epochs: 2, dismissesNobody: true},
		"one dismissal too few":                            {epochs: 2, oneDismissalTooFew: true},
		"the word of a holder that dismissed nobody":       {epochs: 3, anyHoldersWord: true},
		"a holder's seal does for its dismissal":           {epochs: 2, wordOfACaretaker: true},
		"a winner dismisses before it is announced":        {epochs: 2, dismissesUnannounced: true},
		"a voter obeys a winner that it has sealed out":    {epochs: 3, obeysAnyWinner: true},
		"a winner that has stepped down needs no answers":  {epochs: 3, restarts: true, finishesUnasked: true},
		"a caretaker forgets the voters that are in doubt": {epochs: 2, changes: true, forgetsVotersInDoubt: true},
		"a caretaker lacks what its last head names":       {epochs: 2, changes: true, ignoresExposed: true},
		"a new process vouches for its voter":              {epochs: 2, restarts: true, restartedVouches: true},
		"a node vouches after it has saved its log":        {epochs: 2, timed: true, savedLogVouches: true},
		"a recovery waits only for the head's holder":      {epochs: 2, timed: true, waitsOnlyForHolder: true},
		"a caretaker has no read lease":                    {epochs: 2, timed: true, neverEnds: true},
		"a caretaker outlasts a gap":                       {epochs: 2, timed: true, ignoresGaps: true},
		"a bid shortens the lease under a caretaker":       {epochs: 2, timed: true, bidShortens: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var broken string
			trace, states := r.explore(func(s *state) bool { broken = r.violation(s); return broken != "" })
			if t.Logf("%s, after %d states:\n%s", broken, states, trace); trace == "" {
				t.Error("not caught")
			}
		})
	}
}
