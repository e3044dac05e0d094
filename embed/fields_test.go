package embed_test

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/embed"
)

func TestANodeStaysInItsDirectoryWhenItsHostMoves(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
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
	const url = "http://127.0.0.1:0"
	n := start(t, embed.Config{DataDir: t.TempDir(), ClientListen: url, PeerListen: url, HTTPListen: url, ClientAdvertise: "HTTPS://localhost/"})
	c, err := n.Client()
	check(t, err)
	defer c.Close()
	list, err := c.MemberList(patient(t))
	check(t, err)
	if urls := list.Members[0].ClientURLs; !slices.Equal(urls, []string{"https://localhost"}) {
		t.Error("clients are told", urls)
	}
}

func TestAFieldRefusesTheAddressesThatItsFlagDoes(t *testing.T) {
	for says, config := range map[string]embed.Config{
		"needs --cert-file":           {ClientListen: "https://127.0.0.1:0"},
		"write https://":              {ClientListen: "http://127.0.0.1:0", ClientTLS: embed.ClientTLS{CertFile: "cert.pem"}},
		"--http-listen never has TLS": {HTTPListen: "https://127.0.0.1:0"},
		"give one address":            {PeerListen: "127.0.0.1:0,127.0.0.2:0"},
	} {
		config.DataDir = t.TempDir()
		if _, err := embed.Start(t.Context(), config); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("Start ended with %v, and not %q", err, says)
		}
	}
}
