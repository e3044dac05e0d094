package model

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// This is a model of announcements and notices (protocol/announce.go and notice.go). A leader puts a head
// and answers a read by the bucket, two rivals bid from any head that there has been, and an operator
// puts any head back. Every request takes effect at a moment of its own, records are read one by one, and
// any process may stop for good. The heads that anyone goes by must be of one history, and no read may be stale.
//
// Logs and seals are left out, but for whether the leader's voters have sealed. So are records that are put back.

const (
	announcers = 3 // the first is the old leader
	firstHead  = 0 // process p's head is p+1
)

// announceRules are the shipped ones, if none of the mistakes is set.
type announceRules struct {
	putBackOnce bool // or else any number of times
	byQuorum    bool // a winner can have a quorum without the old leader
	oldLeader   bool // it is of v0.2.0, and so takes no notice

	readsBesideNotice, ignoresNotices, hasNoWindow, servesOnNotice  bool
	trustsReplacedNotice, readsOnlyHolder, quorumVouches, sendsNone bool
	outvotesAnyRival, needsNoQuorum                                 bool
	givesNoticeToOld, noticeTellsOfNoHead                           bool
}

type announcer struct {
	base                      int8 // the head that its put is over
	sent, landed              bool
	noticeLanded, told        bool
	early, late               int8 // how many records its reads before and after its own have passed
	windowOver, toldInTime    bool
	followed, putFailed, goes bool
	vouched                   bool
	wonBefore                 [announcers]bool // whose puts had landed when its record did
}

type announceState struct {
	head        int8
	lastPutBack bool             // the operator has done
	notices     [announcers]bool // in the records
	process     [announcers]announcer
}

func (s *announceState) headAt(id int8) head.Head {
	if id == firstHead {
		return head.Head{Cluster: 1, Counter: 2, Epoch: 1, Holder: head.Member{Incarnation: 1}}
	}
	h := s.headAt(s.process[id-1].base)
	h.Counter++
	if id > 1 {
		h.Epoch, h.Holder.Incarnation = h.Epoch+1, entry.Incarnation(id)
	}
	return h
}

func (s *announceState) descends(id, from int8) bool {
	return id == from || id != firstHead && s.descends(s.process[id-1].base, from)
}

// opposes reports whether q's record tells of a head against which that one fails the shipped check.
func (s *announceState) opposes(q, id int8) bool {
	theirs, ours := s.headAt(q+1), s.headAt(id)
	return s.process[q].told && theirs.Mark().Check(&ours) != nil
}

func (s *announceState) violation() string {
	for p := range int8(announcers) {
		for q := range p {
			if s.process[p].goes && s.process[q].goes && !s.descends(p+1, q+1) && !s.descends(q+1, p+1) {
				return "two histories"
			}
		}
	}
	// The leader answers a read if it finds its head in place, and nothing in the records.
	if (s.process[1].goes || s.process[2].goes) && s.head == firstHead && !s.opposes(1, firstHead) && !s.opposes(2, firstHead) {
		return "a stale read"
	}
	return ""
}

// simplify forgets what can no longer matter, so that there are fewer states.
func (s *announceState) simplify() {
	for p := range s.process {
		a := &s.process[p]
		for q := range a.wonBefore {
			a.wonBefore[q] = a.wonBefore[q] && !s.process[q].windowOver
		}
		if a.goes && a.told {
			*a = announcer{base: a.base, sent: true, landed: true, told: true, goes: true, followed: a.followed}
		}
		a.windowOver = a.windowOver || a.told
	}
}

// An announceStep offers one step, which is taken if it is possible.
type announceStep func(p int8, what string, possible bool, change func(*announceState, *announcer))

func (r announceRules) steps(s *announceState, step announceStep) {
	for id := range int8(announcers + 1) {
		if id != firstHead && !s.process[id-1].landed {
			continue
		}
		step(max(id-1, 0), "has a head put back", !s.lastPutBack && id != s.head, func(n *announceState, _ *announcer) { n.head, n.lastPutBack = id, r.putBackOnce })
		for p := range int8(announcers) {
			step(p, "sends a head", !s.process[p].sent && (p > 0 || id == firstHead), func(_ *announceState, a *announcer) { a.sent, a.base = true, id })
		}
	}
	for p := range int8(announcers) {
		r.announcing(s, p, step)
		if p > 0 {
			r.givingNotice(s, p, step)
		}
	}
}

// passes reports whether p finds nothing in the next record that stops it.
func (r announceRules) passes(s *announceState, p, passed int8, waited bool) bool {
	q := (p + 1 + passed) % announcers
	if r.readsOnlyHolder && p > 0 && q != max(s.process[p].base-1, 0) {
		return true
	}
	if r.oldLeader && p == 0 {
		// All that it sees of a notice is the mark of the head that was bid over.
		over, ours := s.headAt(s.process[q].base), s.headAt(p+1)
		return !s.opposes(q, p+1) && (!s.notices[q] || r.noticeTellsOfNoHead || over.Mark().Check(&ours) == nil)
	}
	outvoted := s.process[p].followed && (s.process[p].base == s.process[q].base || r.outvotesAnyRival)
	return !s.opposes(q, p+1) && (!s.notices[q] || waited || outvoted || r.ignoresNotices)
}

func (r announceRules) announcing(s *announceState, p int8, step announceStep) {
	a := s.process[p]
	sealed := s.process[1].sent || s.process[2].sent
	step(p, "lands its head", a.sent && !a.landed && s.head == a.base, func(n *announceState, a *announcer) {
		n.head, a.landed, a.vouched = p+1, true, p == 0 && r.quorumVouches && !sealed
	})
	step(p, "lands its record", a.landed && !a.told, func(n *announceState, a *announcer) {
		a.told, a.toldInTime, n.notices[p] = true, !a.windowOver, false
		for q := range a.wonBefore {
			a.wonBefore[q] = q > 0 && s.process[q].landed
		}
	})
	step(p, "is vouched for after its record has landed", p == 0 && a.told && !sealed, func(_ *announceState, a *announcer) { a.vouched = true })
	// All that clocks ensure is that the wait outlasts every window which began before it.
	outlasted := true
	for q, won := range a.wonBefore {
		outlasted = outlasted && (!won || s.process[q].windowOver)
	}
	step(p, "reads a record", a.told && a.late < announcers-1 && r.passes(s, p, a.late, outlasted), func(_ *announceState, a *announcer) { a.late++ })
	// The head is read beside the records. The model does without that, unless it is all that is read.
	step(p, "goes by its head", a.late == announcers-1 || a.told && a.vouched && s.head == p+1, func(_ *announceState, a *announcer) { a.goes = true })
}

func (r announceRules) givingNotice(s *announceState, p int8, step announceStep) {
	a := s.process[p]
	heardHolder := !r.oldLeader || a.base > 1 || r.givesNoticeToOld
	step(p, "lands its notice", heardHolder && a.sent && !a.noticeLanded && !a.told, func(n *announceState, a *announcer) { a.noticeLanded, n.notices[p] = true, !r.sendsNone })
	step(p, "has its notice replaced by a namesake", p == 1 && s.notices[p], func(n *announceState, a *announcer) { n.notices[p], a.putFailed = false, true })
	step(p, "comes to the end of its window", a.landed, func(_ *announceState, a *announcer) { a.windowOver = true })
	// Each head has voters of its own, of which a quorum follows one winner.
	rival := s.process[announcers-p]
	step(p, "is followed by a quorum", r.byQuorum && a.landed && !(rival.followed && rival.base == a.base), func(_ *announceState, a *announcer) { a.followed = true })
	mayRead := a.landed && a.noticeLanded || a.sent && r.readsBesideNotice
	step(p, "reads a record early", mayRead && a.early < announcers-1 && r.passes(s, p, a.early, false), func(_ *announceState, a *announcer) { a.early++ })
	backed := a.followed || !r.byQuorum || r.needsNoQuorum
	recorded := a.toldInTime || a.told && r.hasNoWindow || r.servesOnNotice
	step(p, "goes by its early read", a.landed && a.noticeLanded && a.early == announcers-1 && recorded && backed && (!a.putFailed || r.trustsReplacedNotice),
		func(_ *announceState, a *announcer) { a.goes = true })
}

// explore visits every state, and returns the shortest way to one that is sought, or "".
func (r announceRules) explore(sought func(*announceState) bool) (trace string, states int) {
	type visit struct {
		announceState
		from    int
		process int8
		what    string
	}
	visits, seen := []visit{{}}, map[announceState]bool{{}: true}
	for i := 0; i < len(visits); i++ {
		s := visits[i].announceState
		if sought(&s) {
			var lines []string
			for v := visits[i]; v.what != ""; v = visits[v.from] {
				lines = append(lines, fmt.Sprintf("%c %s", 'A'+v.process, v.what))
			}
			slices.Reverse(lines)
			return strings.Join(lines, "\n"), len(visits)
		}
		var next announceState
		r.steps(&s, func(p int8, what string, possible bool, change func(*announceState, *announcer)) {
			if !possible {
				return
			}
			next = s
			change(&next, &next.process[p])
			next.simplify()
			if !seen[next] {
				seen[next], visits = true, append(visits, visit{next, i, p, what})
			}
		})
	}
	return "", len(visits)
}

func (r announceRules) skipIfLong(t *testing.T) {
	if testing.Short() && (r.byQuorum || !r.putBackOnce) {
		t.Skip("it takes several seconds")
	}
}

func violatesAnnouncements(s *announceState) bool { return s.violation() != "" }

func TestAnnouncementsKeepOneHistoryThoughHeadsArePutBack(t *testing.T) {
	t.Parallel()
	for _, r := range []announceRules{{}, {byQuorum: true}, {oldLeader: true}} {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			r.skipIfLong(t)
			trace, states := r.explore(violatesAnnouncements)
			if trace != "" {
				t.Errorf("with %+v:\n%s", r, trace)
			}
			t.Logf("%d states", states)
		})
	}
}

func TestANoticeSavesATripAndStopsNobodyForGood(t *testing.T) {
	t.Parallel()
	for name, sought := range map[string]func(*announceState) bool{
		"a winner serves with no read after its record": func(s *announceState) bool { return s.process[1].goes && s.process[1].late == 0 },
		"a leader gets past the notice of a dead loser": func(s *announceState) bool {
			return s.notices[1] && s.notices[2] && s.process[0].goes
		},
	} {
		if trace, _ := (announceRules{}).explore(sought); trace == "" {
			t.Errorf("it never happens that %s", name)
		}
	}
}

func TestEachMistakeInAnnouncementsIsCaught(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	t.Parallel()
	for name, r := range map[string]announceRules{
		"the record and the read go together, with no notice":   {sendsNone: true},
		"the records are read beside the bid":                   {readsBesideNotice: true},
		"a quorum outvotes a rival with other voters":           {byQuorum: true, outvotesAnyRival: true},
		"a winner that is outvoted goes by its early read":      {byQuorum: true, needsNoQuorum: true},
		"an announcer takes no notice":                          {ignoresNotices: true},
		"an early read is good for ever":                        {hasNoWindow: true},
		"a notice stands for the win":                           {servesOnNotice: true},
		"a notice counts though it was replaced":                {trustsReplacedNotice: true},
		"a winner reads only its predecessor's record":          {readsOnlyHolder: true},
		"a notice is given over the head of a leader of v0.2.0": {oldLeader: true, givesNoticeToOld: true},
		"a notice does not tell of the head that was bid over":  {oldLeader: true, noticeTellsOfNoHead: true},
		"a quorum that has not sealed does for the records":     {quorumVouches: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r.putBackOnce = !r.quorumVouches
			r.skipIfLong(t)
			trace, _ := r.explore(violatesAnnouncements)
			if trace == "" {
				t.Fatal("not caught")
			}
			t.Log("\n" + trace)
		})
	}
}
