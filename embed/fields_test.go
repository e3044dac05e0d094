package embed_test

import (
	"os"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/embed"
	"github.com/cairn-kv/cairn/test/known"
)

func TestANodeStaysInItsDirectoryWhenItsHostMoves(t *testing.T) {
	t.Chdir(t.TempDir())
	n := start(t, embed.Config{DataDir: "data"})
	t.Chdir(t.TempDir())
	time.Sleep(2 * time.Second) // in which it looks at its directory several times
	check(t, n.WaitReady(patient(t)))
	c, err := n.Client()
	check(t, err)
	defer c.Close()
	_, err = c.Put(patient(t), "key", "")
	check(t, err)
	check(t, n.Close())
	if strays, _ := os.ReadDir("."); len(strays) > 0 {
		t.Error("it has written to the new directory:", strays)
	}
}

func TestAFieldTakesAURLAsItsFlagDoes(t *testing.T) {
	known.Bug(t, "fringe-5", "too many colons")
	start(t, embed.Config{DataDir: t.TempDir(), ClientListen: "http://127.0.0.1:0"})
}
