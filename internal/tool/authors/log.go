package authors

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/server/activity"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/reach"
)

// presentTimeout outlasts a flush. An idle leader may take longer to show that it has nothing more.
const presentTimeout = 3 * time.Second

// timeLayout is one that --since, --until and --time take.
const timeLayout = "2006-01-02T15:04:05.000Z"

// A Log prints changes, a line for each.
type Log struct {
	Span
	Prefix []byte
	// User, unless it is empty, is the only one whose changes are printed.
	User   string
	AsJSON bool
	// Out gets the changes. Notes is told which revisions were searched.
	Out, Notes io.Writer
}

// PrintCluster prints what a cluster's bucket has, and then waits a moment for the writes that were still on their way to it.
func (l *Log) PrintCluster(ctx context.Context, a *archive.Archive) error {
	began := time.Now()
	v, err := a.ExistingHead(ctx)
	if err != nil {
		return err
	}
	if err := a.CheckSource(ctx, v.Mark()); err != nil {
		return err
	}
	if err := l.print(ctx, a, v.Manifest, v.Floor); err != nil {
		return err
	}
	first := v.Manifest
	var unproven error
	if l.Until.Revision == 0 || l.Until.Revision > v.Tip.Revision {
		waiting, cancel := context.WithTimeout(ctx, presentTimeout)
		defer cancel()
		if end := l.Until.Time; !end.IsZero() && end.Before(began) {
			began = end
		}
		unproven = reach.Time(waiting, a, began)
		read := v.Mark()
		if v, err = a.ExistingHead(ctx); err != nil {
			return err
		} else if err := read.Check(&v.Head); err != nil {
			return err
		}
		if err := l.print(ctx, a, v.Manifest, first.Tip); err != nil {
			return err
		}
	}
	first.Tip = v.Tip
	if l.note(first); unproven != nil {
		fmt.Fprintf(l.Notes, "It may lack writes from after %s.\n", time.UnixMilli(max(v.Flushed, lastWall(v.Manifest))).UTC().Format(timeLayout))
	}
	return nil
}

func lastWall(m head.Manifest) int64 {
	if len(m.Chunks) == 0 {
		return 0
	}
	return m.Chunks[len(m.Chunks)-1].Wall
}

// PrintStretch prints a part of a backup.
func (l *Log) PrintStretch(ctx context.Context, a *archive.Archive, m head.Manifest) error {
	err := l.print(ctx, a, m, m.Floor)
	if err == nil {
		l.note(m)
	}
	return err
}

func (l *Log) note(m head.Manifest) {
	if m.Floor.Revision >= m.Tip.Revision {
		fmt.Fprintf(l.Notes, "The history has no change after revision %d.\n", m.Tip.Revision)
		return
	}
	fmt.Fprintf(l.Notes, "The history has the changes after revision %d, through %d.\n", max(m.Floor.Revision, 1), m.Tip.Revision)
}

func (l *Log) print(ctx context.Context, a *archive.Archive, m head.Manifest, after entry.Position) error {
	if after.Index < m.Floor.Index {
		return fmt.Errorf("the changes after revision %d are %w any more", after.Revision, archive.ErrNotRetained)
	}
	out := bufio.NewWriter(l.Out)
	encoder := json.NewEncoder(out)
	err := Walk(ctx, a, m, after.Index, l.Prefix, l.Span, func(c Change) error {
		switch {
		case l.User != "" && c.User != l.User:
			return nil
		case l.AsJSON:
			return encoder.Encode(lineOf(c))
		}
		_, err := fmt.Fprintln(out, lineOf(c))
		return err
	})
	return cmp.Or(err, out.Flush())
}

// A line has its names as the other commands show them.
type line struct {
	Revision int64  `json:"revision"`
	Time     string `json:"time"`
	Cause    Cause  `json:"cause"`
	User     string `json:"user,omitempty"`
	Key      string `json:"key"`
	Bytes    int    `json:"bytes"`
	Lease    string `json:"lease,omitempty"`
}

func lineOf(c Change) line {
	l := line{Revision: c.ModRevision, Time: c.Time.Format(timeLayout), Cause: c.Cause, Key: activity.Text(string(c.Key)), Bytes: c.Value.Len()}
	if c.User != "" {
		l.User = activity.Text(c.User)
	}
	if c.Lease != 0 {
		l.Lease = strconv.FormatInt(c.Lease, 16)
	}
	return l
}

// String ends in the key, and quotes the user, so that neither can pass for another field.
func (l line) String() string {
	by, size := "-", "-"
	if l.User != "" {
		if by = l.User; by[0] != '"' {
			by = `"` + by + `"`
		}
	}
	if l.Cause == Put {
		size = strconv.Itoa(l.Bytes) + "B"
	}
	return fmt.Sprintf("%d  %s  %-13s  %-12s  %7s  %s", l.Revision, l.Time, l.Cause, by, size, l.Key)
}
