package follow

import (
	"crypto/tls"
	"slices"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/crypt/crypttest"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
)

func TestWithEncryptionTheBucketChoosesNeitherTheNodesNorTheirScheme(t *testing.T) {
	keys := crypttest.Ring(t, "key")
	l := archivetest.NewLeader(t, archive.Options{Keys: keys}, archive.Policy{})
	l.Latest.Encryption = keys.Needed()
	l.PutHead()
	record := func(name, url string) head.Node {
		return head.Node{Member: head.Member{Name: name}, ClientURL: url, Seen: l.Latest.Mark()}
	}
	edited := keys.Sign(record("b", "https://b"))
	edited.ClientURL = "https://edited"
	for _, r := range []head.Node{
		record("a", "https://forged"), edited, crypttest.Ring(t, "other").Sign(record("c", "https://other")),
		keys.Sign(record("d", "http://old")), keys.Sign(record("e", "https://real")),
	} {
		if err := l.Archive.PutNode(t.Context(), r); err != nil {
			t.Fatal(err)
		}
	}
	m := &mover{Options: Options{Archive: l.Archive}, cluster: l.Latest.Cluster}
	m.Etcd.TLS = new(tls.Config)
	if got, err := m.findNodes(t.Context()); !slices.Equal(got, []string{"https://real"}) {
		t.Errorf("it would dial %v: %v", got, err)
	}
}
