package main

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bench/internal/trace"
)

func TestAMergedP99IsThatOfAllTheWrites(t *testing.T) {
	generator := func(began int64, slow int) *trace.File {
		second := &trace.Second{Unix: 105}
		for i := range 1000 {
			took := 5 * time.Millisecond
			if i < slow {
				took = time.Second
			}
			second.LastWatcher.Add(took)
		}
		return &trace.File{Seconds: []*trace.Second{second}, Spells: []trace.Spell{
			{Name: "step", From: time.Unix(began, 0), To: time.Unix(began+10, 0)},
			{Name: "step", From: time.Unix(began+10, 0), To: time.Unix(began+20, 0)},
		}}
	}
	for slow, want := range map[int]float64{20: 5, 21: 1000} {
		m := merge{generators: []*trace.File{generator(100, slow), generator(101, 0)}}
		spells := m.spells()
		if ends := []int64{spells[0].To.Unix(), spells[len(spells)-1].To.Unix()}; len(spells) != 2 || !slices.Equal(ends, []int64{111, 121}) {
			t.Fatalf("the spells are %v", spells)
		}
		all, _ := m.between(100, 110)
		if p99 := all.LastWatcher.Milliseconds(0.99); p99 < want || p99 > want*1.02 {
			t.Errorf("with %d slow writes in 2,000 the p99 is %.2f ms, want %.0f", slow, p99, want)
		}
	}
}
