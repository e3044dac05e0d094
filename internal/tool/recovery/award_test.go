package recovery

import (
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
)

// award gives the head that strand left an award, and an outage lease of an hour.
func (r *ruin) award() head.Award {
	v, err := r.archive.CurrentHead(r.Context())
	r.must(err)
	v.Counter, v.Keep.OutageLease = v.Counter+1, time.Hour
	v.MakeAward()
	_, err = r.archive.PutHead(r.Context(), v.Head, v.ETag)
	r.must(err)
	r.mark = v.Mark()
	return v.Award
}

// The holder has saved its log, but the two that are given up may have an heir.
func TestARecoveryOutlastsAndOutranksEveryHeir(t *testing.T) {
	var award head.Award
	eachRuin(t, map[string]func(*ruin){"the holder is left": func(r *ruin) {
		r.strand("a", "b", "c")
		award = r.award()
		r.seal("a", voter)
	}}, func(r *ruin) {
		began := time.Now()
		p, err := r.survey(Options{GiveUp: []string{"b", "c"}})
		r.must(err)
		h, err := p.Apply(r.Context())
		r.must(err)
		if !h.Mark().Covers(r.mark) || h.Takeovers() != 2 {
			r.Errorf("%+v does not pass for one takeover after %+v", h.Mark(), r.mark)
		}
		if waited := time.Since(began); waited < time.Hour || h.Recovered <= award.Last || h.Award != (head.Award{}) {
			r.Errorf("after %v, it went from the award %v to epoch %d and the award %v", waited, award, h.Recovered, h.Award)
		}
	})
}

func TestARecoveryOutlastsTheReadsOfAQuorumUnlessStaleOnesAreAccepted(t *testing.T) {
	eachRuin(t, map[string]func(*ruin){"the outage lease is an hour": func(r *ruin) {
		r.strand("a", "b", "c")
		r.award()
	}}, func(r *ruin) {
		for accepted, lease := range map[bool]time.Duration{false: 6 * time.Hour, true: time.Hour} {
			began := time.Now()
			p, err := r.survey(Options{GiveUp: []string{"a", "b", "c"}, AcceptStaleReads: accepted})
			r.must(err)
			if waited := time.Since(began); waited < lease || waited > 2*lease || strings.Contains(p.String(), "STALE") != accepted {
				r.Errorf("with stale reads accepted: %v, it waited for %v and said: %v", accepted, waited, p)
			}
		}
	})
}

// The later heir's opening entry has committed the entries before it.
func TestARecoveryCountsTheOpeningEntryOfAnHeirThatNoHeadNames(t *testing.T) {
	later := logOf(1, 1, 1, 3)
	p := planFor(t, 1, placed{"saved", logOf(1, 2, 2)}, placed{"saved", later})
	p.head.MakeAward()
	if err := p.findHistory(t.Context(), Options{}); err != nil || p.kept.Last() != end(later) {
		t.Errorf("it keeps %v, not %v: %v", p.kept.Last(), end(later), err)
	}
}
