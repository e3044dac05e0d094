package main

import (
	"encoding/json"
	"encoding/xml"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func execute(t *testing.T, args ...string) {
	t.Helper()
	root := rootCommand()
	root.SetArgs(args)
	if err := root.ExecuteContext(t.Context()); err != nil {
		t.Fatal(err)
	}
}

func decodeFile(t *testing.T, path string, unmarshal func([]byte, any) error, into any) {
	t.Helper()
	encoded, err := os.ReadFile(path)
	if err == nil {
		err = unmarshal(encoded, into)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestASmallStormIsExactAndReadsHistoryAboutOnce(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a cluster")
	}
	dir := t.TempDir()
	results := filepath.Join(dir, "storm.json")
	execute(t, "storm", "--scale=0.005", "--rate=50", "--history=5m", "--calm=1s", "--warm-up=0s",
		"--cairn-flag=--recent-bytes=1048576", "--dir", dir, "--json", results)
	var r report
	decodeFile(t, results, json.Unmarshal, &r)
	var most float64
	for _, bytes := range r.Storm.Usage.Bucket.ReadBytesByNode {
		most = max(most, bytes/r.Storm.HistoryBytes)
	}
	if most < 0.5 || most > 2 {
		t.Errorf("a node read %.2f times the history from the bucket, want about once, and twice at most", most)
	}

	execute(t, "plot", results, "--out", dir)
	var chart struct {
		Lines []struct{} `xml:"polyline"`
	}
	if decodeFile(t, filepath.Join(dir, "storm.svg"), xml.Unmarshal, &chart); len(chart.Lines) != 1 {
		t.Errorf("the chart has %d lines, want 1", len(chart.Lines))
	}
}

// test/e2e judges whether the bucket levels off. An open loop cannot, since it collapses on a starved machine.
func TestTheRetentionBenchmarkSamplesTheBucketAndAuditsItsWatchers(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a cluster")
	}
	dir := t.TempDir()
	results := filepath.Join(dir, "retention.json")
	execute(t, "retention", "--scale=0.001", "--rate=20", "--retention=1m", "--duration=3s", "--warm-up=0s", "--dir", dir, "--json", results)
	var r report
	decodeFile(t, results, json.Unmarshal, &r)
	if last := r.Retention.Samples[retentionSamples-1]; last.Bucket.StoredBytes == 0 || last.HeadBytes == 0 {
		t.Errorf("the last sample is %+v", last)
	}
}

func TestTheHeartbeatsBenchmarkCompactsAndTimesAKill(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a cluster")
	}
	dir := t.TempDir()
	results := filepath.Join(dir, "heartbeats.json")
	execute(t, "heartbeats", "--keys=2000", "--rate=100", "--duration=3s", "--compact-every=100ms", "--warm-up=0s", "--kill", "--dir", dir, "--json", results)
	var r report
	decodeFile(t, results, json.Unmarshal, &r)
	if run := r.Heartbeats[0]; len(run.Periods) == 0 || run.Steady.LastWatcher.Count == 0 || run.Kill.LastWatcher.Count == 0 {
		t.Errorf("the run is %+v", run)
	}
}

func TestTheFleetBenchmarkListsAndCompacts(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a cluster")
	}
	dir := t.TempDir()
	results := filepath.Join(dir, "fleet.json")
	execute(t, "fleet", "--scale=0.001", "--audience=0.004", "--rate=20", "--duration=2s", "--list-after=100ms", "--compact-every=500ms",
		"--warm-up=0s", "--dir", dir, "--json", results)
	var r report
	decodeFile(t, results, json.Unmarshal, &r)
	compacted := func(e episode) bool { return strings.HasSuffix(e.Name, "compactions") }
	if s := r.Shifts[0]; s.ListSeconds == 0 || s.Whole.LastWatcher.Count == 0 || !slices.ContainsFunc(s.Episodes, compacted) {
		t.Errorf("the shift is %+v", s)
	}
}

func TestTheOverloadBenchmarkPlaysAPeakBetweenCalms(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a cluster")
	}
	dir := t.TempDir()
	results := filepath.Join(dir, "overload.json")
	execute(t, "overload", "--heartbeats=2000", "--rate=100", "--duration=1s", "--calm=1s", "--warm-up=0s", "--writers=16", "--clients=package", "--dir", dir, "--json", results)
	var r report
	decodeFile(t, results, json.Unmarshal, &r)
	if run := r.Overload[0]; run.Served.Confirm.Count+run.Refused.Count < 4*run.Calm.Confirm.Count || run.Offered != 200 {
		t.Errorf("the run is %+v", run)
	}
}

func TestTheBenchmarkOfAnEmptyNodeTimesItsVoteAndItsValues(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a cluster")
	}
	dir := t.TempDir()
	results := filepath.Join(dir, "empty.json")
	execute(t, "empty", "--scale=0.001", "--rate=20", "--rounds=1", "--calm=100ms", "--warm-up=0s", "--dir", dir, "--json", results)
	var r report
	decodeFile(t, results, json.Unmarshal, &r)
	if round := r.Empty[0]; round.VoteSeconds == 0 || round.ReadySeconds < round.VoteSeconds || round.ReadBytes == 0 {
		t.Errorf("the round is %+v", round)
	}
}

func TestTheTargetBenchmarkCutsItsFirstValuesAndTimesAKill(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a cluster")
	}
	dir := t.TempDir()
	results := filepath.Join(dir, "target.json")
	execute(t, "target", "--scale=0.002", "--rate=50", "--stored-gb=0.002", "--values=kubernetes", "--duration=2s", "--list-after=1s",
		"--compact-every=500ms", "--warm-up=0s", "--dir", dir, "--json", results)
	var r report
	decodeFile(t, results, json.Unmarshal, &r)
	if s := r.Shifts[0]; s.ListSeconds == 0 || s.StoredBytes > 2e6 || s.Kill.LastWatcher.Count == 0 {
		t.Errorf("the shift is %+v", s)
	}
}
