//go:build tools

package ops

import (
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// -picture makes the README's pictures. It is off because that takes two minutes and checks nothing more. Give it after a change
// to the page. See journal/811-switches-that-had-no-page.md.
var pictureDir = flag.String("picture", "", "directory for pictures of the status page, which take two minutes")

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func contains(text, want string) error {
	if !strings.Contains(text, want) {
		return fmt.Errorf("%q is not in %q", want, text)
	}
	return nil
}

func TestPageFollowsAFailover(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{Nodes: 3})
	leader, err := c.Leader(clustertest.Context(t))
	must(t, err)
	witness := c.Others(leader)[0]
	page := openBrowser(t, "http://"+witness.HTTPAddress)
	page.await("#health", "healthy")
	page.await("#nodes", leader.Name+" leader")

	var picture *photoShoot
	if *pictureDir != "" {
		picture = startPhotoShoot(t, c)
	} else {
		_, err = clustertest.Client(t, witness.ClientAddress).Put(clustertest.Context(t), "key", "value")
		must(t, err)
		page.await("#facts", "Flushed to the bucket 2 ")
	}

	leader.Kill()
	successor, err := c.Leader(clustertest.Context(t))
	must(t, err)
	page.await("#nodes", leader.Name+" no answer")
	page.await("#nodes", successor.Name+" leader")
	page.await("#health", "2 of 3 voters")
	page.await(".takeover", successor.Name+", epoch ")

	must(t, leader.Start())
	page.await("#health", "healthy")
	if picture != nil {
		picture.finish(page)
	}

	witness.Kill()
	page.await("#health", "this node does not answer")
}

func TestPageSaysWhenAZoneHoldsAQuorum(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{Nodes: 3, Zones: []string{"x", "x", "x"}})
	page := openBrowser(t, "http://"+c.Nodes()[2].HTTPAddress)
	page.await("#health", "zone x holds a quorum")
	page.await("#nodes", "n2 in x")
	for _, zone := range []string{"y", "z"} {
		_, err := c.AddNode("--zone", zone)
		must(t, err)
	}
	page.await("#health", "healthy")
}

// A photoShoot gives the page something to show: the benchmark's load, and a
// spell of trouble with the bucket. Its sleeps only compose the picture.
type photoShoot struct {
	t    *testing.T
	load *exec.Cmd
}

func startPhotoShoot(t *testing.T, c *cluster.Cluster) *photoShoot {
	bench := filepath.Join(t.TempDir(), "bench")
	run(t, nil, "go", "build", "-o", bench, "../../bench")
	load := exec.CommandContext(t.Context(), bench, "load", "--scale", "0.05", "--rate", "1000", "--duration", "100s", "--endpoints", strings.Join(c.Endpoints(), ","))
	load.Stdout, load.Stderr = t.Output(), t.Output()
	must(t, load.Start())

	time.Sleep(30 * time.Second)
	troubled := emulator.Defaults()
	troubled.FailureRate = 0.5
	must(t, c.Emulator().Set(t.Context(), troubled))
	time.Sleep(12 * time.Second)
	must(t, c.Emulator().Set(t.Context(), emulator.Defaults()))
	time.Sleep(25 * time.Second)
	return &photoShoot{t, load}
}

func (p *photoShoot) finish(page *browser) {
	time.Sleep(28 * time.Second)
	page.photograph(filepath.Join(*pictureDir, "status-light.png"), "light")
	page.photograph(filepath.Join(*pictureDir, "status-dark.png"), "dark")
	must(p.t, p.load.Wait())
}

func TestPageNamesTheBusiestKeyAsTextUntilCallersNeedCredentials(t *testing.T) {
	const key = `/jobs/<img src=x onerror=document.body.remove()>`
	ctx, c := clustertest.Context(t), clustertest.Start(t, cluster.Config{Nodes: 3})
	writer := clustertest.Client(t, c.Endpoints()[1])
	go func() {
		for err := error(nil); err == nil; time.Sleep(20 * time.Millisecond) {
			_, err = writer.Put(ctx, key, "value") // until it needs credentials
		}
	}()
	page := openBrowser(t, "http://"+c.Nodes()[0].HTTPAddress)
	page.await("#health", "healthy")
	page.click("#busiest summary")
	page.await("#top-note", "The means of the last 3 s")
	page.await("#top", key)

	_, err := writer.UserAdd(ctx, "root", "secret")
	must(t, err)
	_, err = writer.UserGrantRole(ctx, "root", "root")
	must(t, err)
	_, err = writer.AuthEnable(ctx)
	must(t, err)
	page.await("#top-note", "only to callers with credentials")
}
