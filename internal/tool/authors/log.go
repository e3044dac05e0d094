package authors

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/activity"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/reach"
)

// presentTimeout outlasts a flush. An idle leader may take longer to show that it has nothing more.
const presentTimeout = 3 * time.Second

// timeLayout is one that --since, --until and --time take.
const timeLayout = "2006-01-02T15:04:05.000Z"

// A Log prints changes, a line for each. Finish it.
type Log struct {
	Span
	Prefix []byte
	// User, unless it is empty, is the only one whose changes are printed.
	User   string
	AsJSON bool
	// Out gets the changes. Notes is told which revisions were searched.
	Out, Notes io.Writer

	searched head.Manifest // the last part of the history
	archive  *archive.Archive
	shown    bool
	holes    error
	// unattributed counts the changes that User may have asked for, and lastUnattributed is the revision of the last.
	unattributed, lastUnattributed int64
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

// Finish fails if what has been printed may not be the whole answer, or if the question has none.
func (l *Log) Finish(ctx context.Context) error {
	switch tip := l.searched.Tip.Revision; {
	case l.archive == nil:
		return nil
	case l.Since.Revision > tip+1:
		return fmt.Errorf("--since is revision %d, but the history ends at %d. A time is written as in 2027-01-31T09:30:00Z", l.Since.Revision, tip)
	case l.unattributed > 0:
		return errors.Join(l.holes, fmt.Errorf("nobody knows who made %d more changes, which may be that user's. Leave out --user to see them, or give --since %d",
			l.unattributed, l.lastUnattributed+1))
	case l.User == "" || l.shown || l.holes != nil:
		return l.holes
	}
	p, err := provenanceOf(ctx, l.archive, l.searched, func(p store.Provenance) bool { return p.Policy.User(l.User) != nil })
	if err == nil && p.Policy.User(l.User) == nil {
		err = fmt.Errorf("there is no user %q, and none of those changes is by a former one of that name", l.User)
	}
	return err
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
	etcd, err := SourceOf(ctx, a, m)
	if err != nil {
		return err
	}
	l.archive, l.searched = a, m
	out := bufio.NewWriter(l.Out)
	encoder := json.NewEncoder(out)
	err = Walk(ctx, a, m, etcd, after.Index, l.Prefix, l.Span, func(c Change) error {
		if l.User != "" && c.User != l.User {
			if c.Unattributed() {
				l.unattributed, l.lastUnattributed = l.unattributed+1, c.ModRevision
			}
			return nil
		}
		if l.shown = true; l.AsJSON {
			return encoder.Encode(lineOf(c))
		}
		_, err := fmt.Fprintln(out, lineOf(c))
		return err
	})
	if errors.As(err, new(*Hole)) {
		l.holes, err = errors.Join(l.holes, err), nil
	}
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
