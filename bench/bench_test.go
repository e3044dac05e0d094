package main

import (
	"encoding/json"
	"encoding/xml"
	"math"
	"os"
	"path/filepath"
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

func TestUnderRetentionTheBucketLevelsOff(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a cluster")
	}
	dir := t.TempDir()
	results := filepath.Join(dir, "retention.json")
	execute(t, "retention", "--scale=0.001", "--rate=400", "--retention=4s", "--duration=60s", "--warm-up=0s", "--dir", dir, "--json", results,
		"--emulator-flag=--latency=0", "--cairn-flag=--delete-grace=1s", "--cairn-flag=--snapshot-bytes=1")
	var r report
	decodeFile(t, results, json.Unmarshal, &r)
	var put float64
	for _, s := range r.Retention.Samples {
		put += s.Bucket.PutBytesPerSecond * 60 / retentionSamples
	}
	// Between deletions the bucket grows by as much as it keeps, so one sample says little. What leaks raises every trough.
	least, headBytes := math.Inf(1), int64(0)
	for _, s := range r.Retention.Samples[retentionSamples*2/3:] {
		least, headBytes = min(least, s.Bucket.StoredBytes), max(headBytes, s.HeadBytes)
	}
	if least > put/3 || headBytes > 8<<10 {
		t.Errorf("of %.0f bytes put, the bucket held at least %.0f in the last third of the run, and its head had %d", put, least, headBytes)
	}
}
