package loan

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/wal/memfs"
)

func TestOnlyADenialFromEveryNodeProvesThatThereIsNoCopy(t *testing.T) {
	var start entry.Position
	records := newLender().Records(start, toTheEnd)
	// holding has a file for each record, and damages some.
	holding := func(logLacks bool, fault error, damaged ...int) Ask {
		disk := memfs.New()
		a := archive.New(nil, archive.Options{Spill: archive.NewSpill(disk, "/", nil), Sleep: func(context.Context, time.Duration) error { return context.DeadlineExceeded }})
		after := start
		for i, r := range records {
			if _, err := a.SpillChunk(cluster, after, records[i:i+1]); err != nil {
				t.Fatal(err)
			}
			after = r.Position
		}
		files, _ := disk.List("/" + archive.SpillDir)
		for _, i := range damaged {
			disk.WriteFile("/"+archive.SpillDir+"/"+files[i], nil)
		}
		disk.Inject(func(string, string) error { return fault })
		return replacing(&Lender{
			Cluster: cluster, Archive: a, LogLacks: func(entry.Position) bool { return logLacks },
			Records: func(entry.Position, entry.Index) []entry.Record { return nil },
		}, -1, nil)
	}
	const found, lost, unsure = "<nil>", "none has a sound copy", "there may be a sound copy on b:"
	for name, c := range map[string]struct {
		b    Ask
		want string
	}{
		"is sound":                 {holding(true, nil), found},
		"has other damage":         {holding(true, nil, 0, 2), found},
		"has the same damage":      {holding(true, nil, 1), lost},
		"is restoring":             {holding(false, nil, 1), unsure},
		"cannot open files":        {holding(true, syscall.EMFILE), unsure},
		"refuses connections":      {func(context.Context, []byte) ([]byte, error) { return nil, syscall.ECONNREFUSED }, unsure},
		"is of an earlier release": {func(context.Context, []byte) ([]byte, error) { return nil, nil }, unsure},
		"has just come back":       {failing(1, holding(true, nil)), unsure},
	} {
		lenders := map[string]Ask{"a": holding(true, nil, 1), "b": c.b}
		got, err := Search(t.Context(), newBorrower(t).Archive, []string{"a", "b"}, func(name string) Ask { return lenders[name] }, start, records[3].Position)
		if !strings.HasPrefix(fmt.Sprint(err), c.want) || errors.Is(err, archive.ErrNoCopy) != (c.want == lost) || err == nil && len(got) != 4 {
			t.Errorf("if b %s, the search finds %d records: %v", name, len(got), err)
		}
	}
}

// failing fails the first calls.
func failing(calls int, ask Ask) Ask {
	return func(ctx context.Context, question []byte) ([]byte, error) {
		if calls--; calls >= 0 {
			return nil, syscall.ECONNREFUSED
		}
		return ask(ctx, question)
	}
}
