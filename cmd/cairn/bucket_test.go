package main

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/s3"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/internal/tool/emulator/emulatortest"
)

// writeHistory gives /k the values secret-2 to secret-5, at those revisions and
// seconds of 1970, and returns the name of the one chunk.
func writeHistory(t *testing.T, b bucket.Bucket) string {
	state := store.Empty()
	var records []entry.Record
	for revision := int64(2); revision <= 5; revision++ {
		stamp := entry.Stamp{Wall: 1000 * revision, Timing: entry.Timing{Committed: state.Position().Index, Skew: entry.Skew{Known: true}}}
		_, body := state.Decide(store.Proposal{Command: store.Put(&pb.PutRequest{Key: []byte("/k"), Value: fmt.Append(nil, "secret-", revision)})}, stamp)
		next, record := state.Apply(entry.Next(state.Position(), 1, stamp, *body))
		state, records = next, append(records, record)
	}
	a := archive.New(b, archive.Options{})
	c, err := a.PutChunk(t.Context(), 1, 1, entry.Origin, records)
	if err != nil {
		t.Fatal(err)
	}
	h := head.Head{Cluster: 1, Counter: 1, Epoch: 1, Lease: time.Second, Manifest: head.Manifest{Tip: c.Last, Chunks: []head.Chunk{c}}}
	h.SetReplicas(3)
	if _, err := a.PutHead(t.Context(), h, ""); err != nil {
		t.Fatal(err)
	}
	return objname.Chunk(c)
}

func TestCommandsThatNeedOnlyTheBucket(t *testing.T) {
	server := emulatortest.Start(t, emulator.Settings{})
	b, err := s3.Open(t.Context(), server.URL("old"))
	if err != nil {
		t.Fatal(err)
	}
	chunk := writeHistory(t, b)
	urls := strings.NewReplacer("OLD", server.URL("old"), "NEW", server.URL("new"), "THEN", server.URL("then"))
	expect := func(line, want string, fails bool) {
		t.Helper()
		var out bytes.Buffer
		cmd := rootCommand()
		cmd.SetArgs(strings.Fields(urls.Replace(line)))
		cmd.SetOut(&out)
		cmd.SetErr(t.Output())
		err := cmd.ExecuteContext(t.Context())
		got := fmt.Sprint(&out, err)
		if (err != nil) != fails || !strings.Contains(got, want) || strings.Contains(got, "secret") && !strings.Contains(line, "--values") {
			t.Errorf("cairn %s: got %s\nwant %q", line, got, want)
		}
	}

	expect("verify --bucket OLD", "through revision 5: 1 chunks", false)
	expect("verify --bucket NEW", "holds no cluster", true)
	expect("inspect head", `"bucket" not set`, true)
	expect("inspect head --bucket OLD", `"revision": 5`, false)
	expect("inspect objects --bucket OLD", chunk, false)
	expect("inspect chunk 3 --bucket OLD", `"/k" version 4`, false)
	expect("inspect chunk 6 --bucket OLD", "no live chunk", true)
	expect("inspect key /k --bucket OLD --values", `3 1970-01-01T00:00:03.000Z "/k" version 2, created 2, modified 3, 8 bytes: "secret-3"`, false)

	expect("restore --bucket OLD --to NEW --revision 6", "not in the retained history", true)
	expect("restore --bucket OLD --to NEW --revision 3", "as of revision 3", false)
	expect("restore --bucket OLD --to NEW", "already holds a cluster", true)
	expect("restore --bucket OLD --to THEN --time 1970-01-01T00:00:01Z", "had not begun", true)
	expect("restore --bucket OLD --to THEN --time 1970-01-01T00:00:04.5Z", "as of revision 4", false)
	expect("verify --bucket NEW", "1 snapshots are sound", false)
	expect("inspect snapshot 3 --bucket NEW --values", `"secret-3"`, false)

	if err := b.Delete(t.Context(), chunk); err != nil {
		t.Fatal(err)
	}
	expect("verify --bucket OLD", chunk+" is damaged: it is missing", true)
}
