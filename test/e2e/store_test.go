package e2e

import (
	"crypto/rand"
	"net/url"
	"os"
	"slices"
	"testing"

	"github.com/cairn-kv/cairn/bucket/stores"
	"github.com/cairn-kv/cairn/internal/server/status"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/faults/check"
	"github.com/cairn-kv/cairn/test/faults/load"
	"github.com/cairn-kv/cairn/test/faults/truth"
)

// Unlike the stories in test/faults, this one knows nothing of the emulator. It
// leaves its cluster behind, under a fresh prefix.
func TestFailoverOnARealStore(t *testing.T) {
	if os.Getenv("CAIRN_TEST_BUCKET") == "" {
		t.Skip("set CAIRN_TEST_BUCKET to a URL such as s3://BUCKET/PREFIX")
	}
	base, err := url.Parse(os.Getenv("CAIRN_TEST_BUCKET"))
	must(t, err)
	bucket := base.JoinPath(rand.Text()).String()
	var credentials []string
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"} {
		credentials = append(credentials, name+"="+os.Getenv(name))
	}
	c := clustertest.Start(t, cluster.Config{Nodes: 3, Flags: []string{"--bucket", bucket}, Env: credentials})
	l, err := load.Start(c.Endpoints(), load.Small)
	must(t, err)
	defer func() {
		if l != nil {
			l.Close()
		}
	}()

	// As many as there are nodes, so that one leads after being rebuilt from the store.
	for range c.Nodes() {
		before := l.Revision()
		s := awaitStatus(t, bucket, "three voters and new writes", func(s status.Cluster) bool { return whole(s) && s.Flushed > before+100 })
		leader := c.Nodes()[slices.IndexFunc(c.Nodes(), func(n *cluster.Node) bool { return n.Name == s.Leader })]
		leader.Kill()
		must(t, l.AwaitWrites(clustertest.Context(t), c.Others(leader)[0].ClientAddress))
		must(t, leader.WipeDisk())
		must(t, leader.Start())
		must(t, leader.AwaitReady(clustertest.Context(t)))
	}
	must(t, l.Finish(clustertest.Context(t)))
	last, record := l.Revision(), l.Close()
	l = nil

	b, err := stores.Open(t.Context(), bucket)
	must(t, err)
	reader := truth.NewReader(b)
	must(t, reader.Follow(clustertest.Context(t), func(revision int64) bool { return revision >= last }))
	for _, violation := range check.Run(record, reader.History) {
		t.Error(violation)
	}
	t.Log(record.Summary())
	t.Log("\n" + cairn(t, "status", "--bucket", bucket))
}
