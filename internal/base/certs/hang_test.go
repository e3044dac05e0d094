//go:build unix

package certs_test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/base/certs"
	"github.com/cairn-kv/cairn/internal/base/certs/certstest"
	"github.com/cairn-kv/cairn/test/known"
)

// hang has the reads of a file wait until thaw is called, or for a minute. They then get text. thaw reports whether it came first.
func hang(path string, text []byte) (thaw func() bool) {
	must(0, os.Remove(path))
	must(0, syscall.Mkfifo(path, 0o600))
	pipe := must(os.OpenFile(path, os.O_RDWR, 0))
	end := func() { os.Remove(path); pipe.Write(text); pipe.Close() }
	patience := time.AfterFunc(time.Minute, end)
	return func() bool { defer end(); return patience.Stop() }
}

func TestTheLastCertificateIsUsedWhileItsFileHangs(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for several seconds")
	}
	t.Parallel()
	ca := certstest.NewCA(t)
	own, renewed := ca.Issue("node"), ca.Issue("renewed")
	pair := must(certs.FollowPair("the pair", own.CertFile, own.KeyFile, quiet))
	before := pair.Latest()
	must(0, os.Rename(renewed.CertFile, own.CertFile))
	thaw := hang(own.KeyFile, must(os.ReadFile(renewed.KeyFile)))
	if first, next := pair.Latest(), pair.Latest(); !thaw() || first != before || next != before {
		t.Fatal("a handshake would have waited for the file, or had no certificate")
	}
	// The key's file is gone, so only the late read has it.
	for deadline := time.Now().Add(time.Minute); pair.Latest() == before; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the late read does not count")
		}
	}
}

func TestAHandshakeDoesNotWaitForTheFileOfItsCAs(t *testing.T) {
	known.SlowBug(t, "tally-2", "would have waited for the file")
	path := certstest.NewCA(t).Issue("any").CertFile
	cas := must(certs.FollowCAs("the CAs", path, quiet))
	thaw := hang(path, nil)
	if cas.Latest(); !thaw() {
		t.Error("a handshake would have waited for the file")
	}
}

// So it is if a new volume is mounted over one that has gone for good.
func TestANewCertificateIsUsedThoughAReadOfTheOldOneNeverEnds(t *testing.T) {
	known.SlowBug(t, "untested-3", "still has the old certificate")
	ca := certstest.NewCA(t)
	own, renewed := ca.Issue("node"), ca.Issue("renewed")
	pair := must(certs.FollowPair("the pair", own.CertFile, own.KeyFile, quiet))
	defer hang(own.KeyFile, nil)()
	before := pair.Latest()
	must(0, os.Rename(renewed.CertFile, own.CertFile))
	must(0, os.Rename(renewed.KeyFile, own.KeyFile))
	if pair.Latest() == before {
		t.Error("the next handshake still has the old certificate")
	}
}
