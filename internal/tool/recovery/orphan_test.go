package recovery

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/crypt/crypttest"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

func TestARebuildDropsAChunkUnreadOnlyIfItsKeyWasRetiredOrTheLossIsAccepted(t *testing.T) {
	for _, retired := range []string{"lacking", "another"} {
		var orphan string
		story := func(r *ruin) {
			keys := crypttest.Ring(r.T, "present")
			keys.Recall([]crypt.ID{crypttest.Ring(r.T, retired).Current()}, r.mark)
			r.archive = archive.New(r.bucket, archive.Options{Keys: keys})
			r.write(true)
			_, record := r.state.Apply(entry.Next(r.mark.Tip, r.mark.Epoch, entry.Stamp{Wall: 1}, entry.Body{}))
			other := archive.New(r.bucket, archive.Options{Keys: crypttest.Ring(r.T, "lacking")})
			c, err := other.PutChunk(r.Context(), r.mark.Cluster, r.mark.Epoch, r.mark.Tip, []entry.Record{record})
			r.must(err)
			orphan = objname.Chunk(c)
			time.Sleep(time.Minute)
			r.takeOver()
			r.write(true)
			r.haltBoth()
		}
		eachRuin(t, map[string]func(*ruin){
			retired + ", copied first": story,
			retired + ", copied last": func(r *ruin) {
				story(r)
				data, _, err := r.bucket.Get(r.Context(), orphan)
				r.must(err)
				_, err = r.bucket.Put(r.Context(), orphan, data, bucket.Condition{})
				r.must(err)
			},
		}, func(r *ruin) {
			p, err := r.survey(Options{})
			if retired != "lacking" {
				if !errors.Is(err, crypt.ErrWrongKey) || !strings.Contains(fmt.Sprint(err), "--accept-loss") {
					r.Errorf("without consent: %v", err)
				}
				if p, err = r.survey(Options{AcceptLoss: true}); !strings.Contains(r.text(p, err), orphan) {
					r.Errorf("the plan does not name the chunk:\n%s", p)
				}
			}
			r.must(err)
			_, err = p.Apply(r.Context())
			if r.must(err); p.kept.Last() != r.mark.Tip {
				r.Errorf("it keeps %v, not %v", p.kept.Last(), r.mark.Tip)
			}
		})
	}
}

func TestWithNoSavedLogARecordOnTheKeptBranchShowsThatAKeyWasRetired(t *testing.T) {
	var onBranch bool
	story := func(kept bool) func(*ruin) {
		return func(r *ruin) {
			onBranch, r.archive = kept, archive.New(r.bucket, archive.Options{Keys: crypttest.Ring(r.T, "present")})
			r.write(true)
			lacking := crypttest.Ring(r.T, "lacking")
			_, record := r.state.Apply(entry.Next(r.mark.Tip, r.mark.Epoch, entry.Stamp{Wall: 1}, entry.Body{}))
			_, err := archive.New(r.bucket, archive.Options{Keys: lacking}).PutChunk(r.Context(), r.mark.Cluster, r.mark.Epoch, r.mark.Tip, []entry.Record{record})
			r.must(err)
			r.takeOver()
			r.write(true)
			r.record("b", head.Node{Left: true})
			if !kept {
				r.mark.Tip, r.mark.Epoch = record.Position, record.Epoch
			}
			keys := crypttest.Ring(r.T, "present")
			keys.Recall([]crypt.ID{lacking.Current()}, r.mark)
			r.record("a", keys.Sign(head.Node{Left: true}))
		}
	}
	eachRuin(t, map[string]func(*ruin){"on that branch": story(true), "on another": story(false)}, func(r *ruin) {
		if _, err := r.survey(Options{}); (err == nil) != onBranch {
			r.Errorf("got %v", err)
		}
	})
}
