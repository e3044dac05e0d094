package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/pflag"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"

	"github.com/cairn-kv/cairn/bench/internal/load"
	"github.com/cairn-kv/cairn/bench/internal/system"
	"github.com/cairn-kv/cairn/internal/base/wait"
)

const (
	// shiftParts is how many equal parts of a shift get a p99 each.
	shiftParts = 10
	// A compaction's figure is for the writes due in compactionWindow after it was asked for.
	compactionWindow = 10 * time.Second
	// A takeover is dated by the longest gap between confirmations in the takeoverMax before it was noticed.
	takeoverMax  = 10 * time.Second
	termInterval = 50 * time.Millisecond
)

// These name spells in a trace. A step's name begins with its rate.
const loadingSpell, stepSpell = "loading", " a second each"

// A shift is a long stretch at one rate, through lists, compactions, and any takeovers that happen.
type shift struct{ duration, listAfter, compactEvery time.Duration }

// addFlags takes its defaults from s.
func (s *shift) addFlags(f *pflag.FlagSet) {
	f.DurationVar(&s.duration, "duration", s.duration, "how long to measure, unless the list takes longer")
	f.DurationVar(&s.listAfter, "list-after", s.listAfter, "when to list all of the fleet's keys, in pages; 0 is never")
	f.DurationVar(&s.compactEvery, "compact-every", s.compactEvery, "how often the history before the last such time is discarded; 0 is never")
}

// A spell is some time on the generator's clock.
type spell struct{ from, to time.Duration }

type spells []spell

func (all spells) contain(t time.Duration) bool {
	return slices.ContainsFunc(all, func(s spell) bool { return s.from <= t && t < s.to })
}

type shiftResult struct {
	System      string       `json:"system"`
	Offered     float64      `json:"offered_per_second"`
	Whole       *stretch     `json:"whole"`
	Parts       []float64    `json:"p99_ms_by_tenth"`
	Episodes    []episode    `json:"episodes,omitempty"`
	ListSeconds float64      `json:"list_seconds,omitempty"`
	Usage       system.Usage `json:"usage"`
	// Only the target has these.
	StoredBytes int64    `json:"stored_bytes,omitempty"`
	Kill        *stretch `json:"kill,omitempty"`

	record *load.Record
}

// An episode is the writes that were due while something else went on.
type episode struct {
	Name        string       `json:"name"`
	LastWatcher load.Latency `json:"last_watcher"`
}

// A logbook has what happened in a shift. Each field has one writer.
type logbook struct {
	lists, compactions spells
	newTerms           []time.Duration
}

func (s shift) play(g *load.Generator, name string, rate float64) (*shiftResult, error) {
	log.Printf("  measuring %.0f writes a second for %v", rate, s.duration)
	g.Note(fmt.Sprintf("%.0f%s", rate, stepSpell), g.Now(), g.Now()+s.duration, 0)
	var book logbook
	record, err := g.Run(rate, func(ctx context.Context) error { return s.keep(ctx, g, &book) })
	if err != nil {
		return nil, err
	}
	r := &shiftResult{System: name, Offered: rate, Whole: newStretch(record, record.From, record.To), record: record}
	for i, part := time.Duration(0), (record.To-record.From)/shiftParts; i < shiftParts; i++ {
		r.Parts = append(r.Parts, record.Between(record.From+i*part, record.From+(i+1)*part).Summary().LastWatcher.P99)
	}
	for _, list := range book.lists {
		r.ListSeconds = (list.to - list.from).Seconds()
	}
	r.notePart("between broadcasts", record.BetweenBroadcasts())
	r.note("during the list", book.lists.contain)
	r.note(fmt.Sprintf("after %d compactions", len(book.compactions)), book.compactions.contain)
	var takeovers spells
	for _, noticed := range book.newTerms {
		struck, served := record.Between(noticed-takeoverMax, noticed+killWindow).LongestSilence(noticed)
		after := spells{{struck, struck + killWindow}}
		g.Note("takeover", struck, struck+killWindow, served-struck)
		r.note(fmt.Sprintf("takeover at %.0f s, gap %.0f ms", (struck-record.From).Seconds(), milliseconds(served-struck)), after.contain)
		takeovers = append(takeovers, after...)
	}
	if len(takeovers) > 0 {
		r.note("apart from takeovers", func(due time.Duration) bool { return !takeovers.contain(due) })
	}
	log.Printf("  confirmed %.0f a second; confirm %v; last watcher %v", r.Whole.Rate, r.Whole.Confirm, r.Whole.LastWatcher)
	return r, nil
}

// keep lasts as long as the shift, does its chores, and fills in the book.
func (s shift) keep(ctx context.Context, g *load.Generator, book *logbook) error {
	var listing sync.Mutex // keeps a compaction from taking the list's revision
	term, revision, end := g.Term(), g.Revision(), g.Now()+s.duration
	noteTerm := func() error {
		if now := g.Term(); now > term {
			term, book.newTerms = now, append(book.newTerms, g.Now())
		}
		return nil
	}
	compact := func() error {
		listing.Lock()
		defer listing.Unlock()
		earlier := revision
		if revision = g.Revision(); revision == earlier {
			return nil // or the next would ask for the same revision, which is an error
		}
		book.compactions = append(book.compactions, spell{g.Now(), g.Now() + compactionWindow})
		g.Note("compaction", g.Now(), g.Now()+compactionWindow, 0)
		if err := g.Compact(earlier); !errors.Is(err, rpctypes.ErrGRPCCompacted) { // as a repeat is, after a fault
			return err
		}
		return nil
	}
	return beside(ctx, func(ctx context.Context) error {
		if s.listAfter > 0 && s.listAfter < s.duration {
			if err := wait.Sleep(ctx, s.listAfter); err != nil {
				return err
			}
			listing.Lock()
			began := g.Now()
			err := g.List(ctx, g.Fleet.All(), 0, listPageKeys)
			for g.Party.Size > 1 && errors.Is(err, rpctypes.ErrGRPCCompacted) {
				g.Note("list, until it was compacted", began, g.Now(), 0)
				err = g.List(ctx, g.Fleet.All(), 0, listPageKeys)
			}
			book.lists = spells{{began, g.Now()}}
			g.Note("list", began, g.Now(), 0)
			if listing.Unlock(); err != nil {
				return err
			}
		}
		return wait.Sleep(ctx, end-g.Now())
	}, routine{termInterval, noteTerm}, routine{s.compactEvery, compact})
}

// A routine is done after each interval, unless that is 0.
type routine struct {
	interval time.Duration
	do       func() error
}

// beside keeps up some routines for as long as work takes.
func beside(ctx context.Context, work func(context.Context) error, routines ...routine) error {
	all, ctx := errgroup.WithContext(ctx)
	working, done := context.WithCancel(ctx)
	for _, r := range routines {
		all.Go(func() (err error) {
			for r.interval > 0 && err == nil && wait.Sleep(working, r.interval) == nil {
				err = r.do()
			}
			return err
		})
	}
	all.Go(func() error {
		defer done()
		return work(ctx)
	})
	return all.Wait()
}

// note adds an episode, if any write was due in it.
func (r *shiftResult) note(name string, during func(due time.Duration) bool) {
	r.notePart(name, r.record.Where(during))
}

func (r *shiftResult) notePart(name string, part *load.Record) {
	if l := part.Summary().LastWatcher; l.Count > 0 {
		r.Episodes = append(r.Episodes, episode{name, l})
	}
}

func (r *shiftResult) print() {
	t := table{{r.System, fmt.Sprintf("offered %.0f a second", r.Offered)}}
	t.addSummary("", r.Whole.Summary)
	t.addf("longest gap", "%.1f ms between confirmed writes", r.Whole.LongestGap)
	t.add("p99 of each tenth, ms", strings.Trim(fmt.Sprintf("%.1f", r.Parts), "[]"))
	for _, e := range r.Episodes {
		t.addf(e.Name, "%v, of %d", e.LastWatcher, e.LastWatcher.Count)
	}
	if r.ListSeconds > 0 {
		t.addf("list", "%.1f s", r.ListSeconds)
	}
	if u := r.Usage; u.Cores > 0 {
		t.addf("nodes", "%.2f cores; the largest had %.1f GB of memory at most, and %.1f of disk", u.Cores, u.PeakMemoryBytes/1e9, u.DiskBytes/1e9)
	}
	if b := r.Usage.Bucket; b != nil {
		t.addf("MB a second", "%.1f between nodes; %.1f to the bucket, in %.1f puts", r.Usage.PeerBytesPerSecond/1e6, b.PutBytesPerSecond/1e6, b.PutsPerSecond)
	}
	t.addf("generator", "%.1f cores", r.Usage.GeneratorCores)
	t.print()
}

// printHeadline puts the figures of the server with no store beside r's, if that is among the others.
func (r *shiftResult) printHeadline(others ...*shiftResult) {
	fmt.Printf("headline: p99_ms=%.2f writes_per_second=%.0f p50_ms=%.2f", r.Whole.LastWatcher.P99, r.Whole.Rate, r.Whole.LastWatcher.P50)
	if u := r.Usage; u.ZoneBytesPerSecond > 0 {
		fmt.Printf(" cores=%.2f zone_bytes=%.0f", u.Cores, u.ZoneBytesPerSecond/r.Whole.Rate)
	}
	if i := slices.IndexFunc(others, func(o *shiftResult) bool { return o.System == system.Relay }); i >= 0 {
		floor := others[i]
		fmt.Printf(" floor_p99=%.2f floor_p50=%.2f floor_cpu=%.2f", floor.Whole.LastWatcher.P99, floor.Whole.LastWatcher.P50, floor.Usage.Cores)
	}
	if r.Kill != nil {
		fmt.Printf(" kill_p99_ms=%.0f stored_gb=%.1f", r.Kill.LastWatcher.P99, float64(r.StoredBytes)/1e9)
	}
	fmt.Println()
}
