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

func TestTheLastCertificateIsUsedWhileItsFileHangs(t *testing.T) {
	known.SlowBug(t, "tally-2", "would have waited for the file")
	own := certstest.NewCA(t).Issue("node")
	pair := must(certs.FollowPair("the pair", own.CertFile, own.KeyFile, quiet))
	before := pair.Latest()
	must(0, os.Remove(own.KeyFile))
	must(0, syscall.Mkfifo(own.KeyFile, 0o600))
	silent := must(os.OpenFile(own.KeyFile, os.O_RDWR, 0))
	defer silent.Close()
	patience := time.AfterFunc(time.Minute, func() { os.Remove(own.KeyFile); silent.Close() })
	if first, next := pair.Latest(), pair.Latest(); first != before || next != before || !patience.Stop() {
		t.Error("a handshake would have waited for the file, or had no certificate")
	}
}
