package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// parsed returns what a command line leaves in one flag, or else its error.
func parsed(flag, line string) string {
	root, args := rootCommand(), strings.Fields(line)
	cmd, _, _ := root.Find(args)
	cmd.RunE = func(*cobra.Command, []string) error { return nil }
	root.SetArgs(args)
	if err := root.Execute(); err != nil {
		return "refused: " + err.Error()
	}
	return cmd.Flag(flag).Value.String()
}

func TestFlagsTakeWhatUsersOfEtcdAndKubernetesType(t *testing.T) {
	for _, c := range []struct{ command, flag, text, want string }{
		{"serve", "retention", "7d", "168h0m0s"},
		{"serve", "retention", "1w1.5d30m", "204h30m0s"},
		{"serve", "retention", "0", "0s"},
		{"serve", "retention", "72", "refused: 2h or 7d"},
		{"serve", "retention", "7days", "refused: 2h or 7d"},
		{"serve", "retention", "999999999d", "refused: 2h or 7d"},
		{"serve", "auth-token-ttl", "5m", "300"},
		{"serve", "auth-token-ttl", "300", "300"},
		{"serve", "auth-token-ttl", "10ms", "refused: whole seconds"},
		{"serve", "memory-bytes", "8Gi", "8GiB"},
		{"serve", "client-listen", "http://127.0.0.1:1/,[::1]:2,", "127.0.0.1:1,[::1]:2"},
		{"serve --cert-file=c", "client-listen", "https://127.0.0.1:1,https://a:1", "127.0.0.1:1,a:1"},
		{"serve", "client-listen", "127.0.0.1:1,HTTPS://a:1", "refused: needs --cert-file"},
		{"proxy", "client-listen", "https://127.0.0.1:1", "refused: needs --cert-file"},
		{"serve --cert-file=c", "client-listen", "http://127.0.0.1:1,https://a:1", "refused: write https://"},
		{"serve", "client-listen", "2379", "refused: 127.0.0.1:2379"},
		{"serve", "client-listen", "localhost", "refused: HOST:PORT"},
		{"serve", "client-listen", "unix://a:1,unix:///run/B", "unix://a:1,unix:///run/B"},
		{"serve", "client-listen", "unixs:///run/B", "refused: needs --cert-file"},
		{"serve", "client-listen", "unix://", "refused: HOST:PORT"},
		{"serve", "peer-listen", "unix://a:1", "refused: HOST:PORT"},
		{"serve", "client-advertise", "https://a:1/", "https://a:1"},
		{"serve", "client-advertise", "https://a", "https://a"},
		{"serve", "client-advertise", "https://a:1,https://b:1", "refused: one address, as in https://a:1"},
		{"serve", "peer-listen", "https://:2380", ":2380"},
		{"serve", "peer-advertise", "[10.0.0.1]:2380", "[10.0.0.1]:2380"},
		{"serve", "peer-advertise", "a=https://a:1", "refused: HOST:PORT"},
		{"serve", "http-listen", "https://a:1", "refused: write http://a:1"},
		{"serve", "http-listen", "", "refused: 127.0.0.1:2381"},
		{"proxy", "http-listen", "", ""},
		{"proxy", "endpoints", "https://a:1/,b:2", "[https://a:1,b:2]"},
		{"emulator", "listen", "http://127.0.0.1:1", "127.0.0.1:1"},
		{"emulator", "listen", "https://127.0.0.1:1", "refused: never has TLS"},
	} {
		t.Run(c.flag+"="+c.text, func(t *testing.T) {
			fromLine := parsed(c.flag, c.command+" --"+c.flag+"="+c.text)
			t.Setenv(variableOf(&pflag.Flag{Name: c.flag}), strings.ReplaceAll(c.text, ",", ", ")+"\r")
			for _, got := range []string{fromLine, parsed(c.flag, c.command)} {
				advice, refused := strings.CutPrefix(c.want, "refused: ")
				if got != c.want && !(refused && strings.HasPrefix(got, "refused: ") && strings.Contains(got, advice)) {
					t.Errorf("got %q, want %q", got, c.want)
				}
			}
		})
	}
}

func TestEtcdsNameForAFlagIsRefusedWithOurs(t *testing.T) {
	for theirs, ours := range etcdsFlags {
		if got := parsed(ours, "serve --"+theirs+"=x"); !strings.HasSuffix(got, "write --"+ours) {
			t.Error(got)
		}
	}
}

func TestEachFlagThatKubeadmGivesEtcdWorksOrSaysWhatToDo(t *testing.T) {
	for _, flag := range strings.Fields(`--name=a --data-dir=/var/lib/etcd --cert-file=s.crt --key-file=s.key --trusted-ca-file=ca.crt --client-cert-auth=true
		--advertise-client-urls=https://10.0.0.1:2379 --listen-client-urls=https://127.0.0.1:2379,https://10.0.0.1:2379 --listen-metrics-urls=http://127.0.0.1:2381
		--listen-peer-urls=https://10.0.0.1:2380 --initial-advertise-peer-urls=https://10.0.0.1:2380 --initial-cluster=a=https://10.0.0.1:2380 --initial-cluster-state=existing
		--peer-cert-file=p.crt --peer-key-file=p.key --peer-trusted-ca-file=ca.crt --peer-client-cert-auth=true --snapshot-count=10000
		--feature-gates=InitialCorruptCheck=true --experimental-initial-corrupt-check=true
		--watch-progress-notify-interval=5s --experimental-watch-progress-notify-interval=5s`) {
		got := parsed("log-level", "serve --cert-file=c "+flag)
		if _, ours, renamed := strings.Cut(got, "; write "); renamed { // and etcd's value must do
			got = parsed("log-level", "serve --cert-file=c "+ours+flag[strings.Index(flag, "="):])
		}
		if strings.HasPrefix(got, "refused") && !strings.Contains(got, "; leave it out: ") {
			t.Errorf("%s: %s", flag, got)
		}
	}
}
