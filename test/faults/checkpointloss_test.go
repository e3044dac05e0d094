package faults

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/checkpoint"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

func TestKilledNodesMendABucketAfterASecondFailure(t *testing.T) {
	clustertest.SkipIfShort(t)
	parallel(t)
	for name, kill := range map[string]func(quiet){
		"only the leader has a checkpoint": func(q quiet) {
			others := q.cluster.Others(q.leader())
			q.killAll()
			for _, n := range others {
				q.must(os.RemoveAll(filepath.Join(n.DataDir, checkpoint.Dir)))
			}
		},
		"one node is behind and the leader's disk is lost": func(q quiet) {
			leader, behind := q.leader(), q.follower()
			behind.Pause()
			q.put(8000, "a", "after")
			q.killAll()
			q.must(leader.WipeDisk())
		},
		"amid an outage": func(q quiet) {
			q.beginOutage(emulator.OutageErrors)
			for range 4 {
				maps.Copy(q.values, q.writeUntil(func() {}))
			}
			q.killAll()
			q.setBucket(func(*emulator.Settings) {})
		},
	} {
		t.Run(name, func(t *testing.T) {
			q := beginQuiet(t, smallAndForgetful...)
			q.outgrowLogs()
			kill(q)
			q.expire()
			q.startAll()
			q.requireMended()
		})
	}
}

func TestKilledNodesMendABucketWhoseEveryObjectHasRotted(t *testing.T) {
	clustertest.SkipIfShort(t)
	q := beginQuiet(t, append([]string{"--snapshot-bytes", "4MiB"}, smallAndForgetful...)...)
	q.outgrowLogs()
	q.awaitHead("a snapshot", func(h head.Head) bool { return len(h.Snapshots) > 0 })
	maps.Copy(q.values, q.writeUntil(q.killAll))
	for _, file := range q.files() {
		info, err := os.Stat(file)
		q.must(err)
		q.must(errors.Join(overwrite(file, int(info.Size()/2), make([]byte, info.Size()/2)), os.Chtimes(file, info.ModTime(), info.ModTime())))
	}
	q.startAll()
	q.requireMended()
}
