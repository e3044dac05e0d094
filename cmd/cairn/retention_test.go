package main

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/embed"
	"github.com/cairn-kv/cairn/internal/format/head"
)

func TestOnlyAFlagThatIsGivenShortensTheRetention(t *testing.T) {
	e := &estate{T: t, dir: t.TempDir()}
	e.succeed("home", "init")
	// Each node asks for another outage lease, by which the head shows that it has been heard.
	var outageLease time.Duration
	run := func(home string, retention *time.Duration, want time.Duration) {
		t.Helper()
		outageLease += time.Hour
		n, err := embed.Start(t.Context(), embed.Config{DataDir: t.TempDir(), Bucket: e.url(home), Replicas: 1, Lease: time.Second, Retention: retention, OutageLease: &outageLease})
		e.must(err)
		var h head.Head
		for ; h.Keep.OutageLease != outageLease; time.Sleep(10 * time.Millisecond) {
			said, err := e.cairn(home, "inspect", "head")
			e.must(err)
			e.must(json.Unmarshal([]byte(said), &h))
		}
		if e.must(n.Close()); h.Keep.Retention != want {
			t.Errorf("%s has a retention of %v, not %v", home, h.Keep.Retention, want)
		}
	}
	const day = 24 * time.Hour
	run("home", new(day), day)
	run("home", nil, day)
	e.succeed("home", "backup", "--to", e.url("backup"))
	for _, source := range []string{"home", "backup"} {
		e.succeed(source, "restore", "--to", e.url("from-"+source))
		run("from-"+source, nil, day)
	}
	run("home", new(time.Minute), time.Minute)
	run("home", nil, 2*time.Hour)
}
