package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

func TestTheLogNamesEachChangesUserAndCauseAndAnUndoTakesBackOneUsers(t *testing.T) {
	e := &estate{T: t, dir: t.TempDir()}
	ctx, do := t.Context(), func(_ any, err error) { t.Helper(); e.must(err) }
	e.succeed("home", "init")
	n := e.start("home", "a")
	defer n.Close()
	as := func(user string) *clientv3.Client {
		c, err := clientv3.New(clientv3.Config{Endpoints: []string{n.ClientAddr().String()}, Username: user, Password: user, Logger: zap.NewNop()})
		e.must(err)
		t.Cleanup(func() { c.Close() })
		return c
	}
	large := func() string { return strings.Repeat(rand.Text(), 100) }
	want := map[string]string{"/p/kept": large(), "/p/deleted": large(), "/p/between": "2", "/p/since": "by bob", "/p/same": "1", "/other": "by eve"}
	anyone := as("")
	for _, key := range []string{"/p/kept", "/p/deleted", "/p/same"} {
		do(anyone.Put(ctx, key, want[key]))
	}
	for _, user := range []string{"root", "eve", "bob"} {
		do(anyone.UserAdd(ctx, user, user))
		do(anyone.UserGrantRole(ctx, user, "root"))
	}
	do(anyone.AuthEnable(ctx))
	eve, bob := as("eve"), as("bob")
	lease := func(ttl int64) clientv3.LeaseID {
		granted, err := bob.Grant(ctx, ttl)
		e.must(err)
		return granted.ID
	}
	revoked, expired := lease(1000), clientv3.NoLease
	for _, put := range []struct {
		by         *clientv3.Client
		key, value string
	}{
		{eve, "/p/kept", "1"}, {eve, "/p/kept", large()}, {eve, "/p/between", "1"}, {bob, "/p/between", large()}, {eve, "/p/between", "2"},
		{eve, "/p/since", "1"}, {bob, "/p/since", "by bob"}, {eve, "/p/same", "1"}, {eve, "/p/new\n\x1b", "1"}, {eve, "/other", "by eve"},
	} {
		do(put.by.Put(ctx, put.key, put.value))
	}
	do(eve.Delete(ctx, "/p/deleted"))
	do(bob.Put(ctx, "/p/revoked", "", clientv3.WithLease(revoked)))
	do(eve.Revoke(ctx, revoked))
	for err := errors.New(""); err != nil; _, err = bob.Put(ctx, "/p/expired", "", clientv3.WithLease(expired)) {
		expired = lease(1) // which a starved machine may let expire before the put
		e.must(ctx.Err())
	}
	watching, stop := context.WithCancel(ctx)
	last := (<-bob.Watch(watching, "/p/expired", clientv3.WithRev(1), clientv3.WithFilterPut())).Events[0].Kv.ModRevision
	stop()

	t.Setenv("CAIRN_USER", "root:root")
	undo := func(args ...string) (string, error) {
		return e.cairn("home", append([]string{"undo", "--yes", "--endpoints", n.ClientAddr().String()}, args...)...)
	}
	out, err := undo("/p/kept", "--by", "eve")
	if !strings.HasSuffix(fmt.Sprint(err), "give --revision 2") || !strings.Contains(out, `leave  "/p/kept": nobody knows who changed it`) {
		t.Errorf("over a write that has no author it ended with %v:\n%s", err, out)
	}
	for _, counts := range []string{"1 to create, 1 to update, 1 to delete, and 3 left out", "0 to create, 0 to update, 0 to delete, and 3 left out"} {
		out, err := undo(`"/p/"`, "--by", `"eve"`, "--revision", "4")
		if err == nil || !strings.Contains(out, `leave  "/p/since": changed since by "bob"`) || !strings.Contains(out, `leave  "/p/between"`) || !strings.Contains(out, counts) {
			t.Errorf("the undo ended with %v:\n%s", err, out)
		}
	}
	for args, succeeds := range map[[2]string]bool{{"/p/kept", "eve"}: true, {"/p/kept", "Eve"}: false, {"/p/kept\r", "eve"}: false, {"/q/", "eve"}: false} {
		if out, err := undo(args[0], "--by", args[1], "--revision", "4"); (err == nil) != succeeds {
			t.Errorf("an undo of %q ended with %v:\n%s", args, err, out)
		}
	}
	all, err := bob.Get(ctx, "/", clientv3.WithPrefix())
	e.must(err)
	got := map[string]string{}
	for _, kv := range all.Kvs {
		got[string(kv.Key)] = string(kv.Value)
	}
	if !maps.Equal(got, want) {
		t.Errorf("the undo left %.20q, and not %.20q", got, want)
	}

	e.must(n.Close())
	e.succeed("home", "backup", "--to", e.url("backup"))
	for _, source := range []string{"home", "backup"} {
		for flags, want := range map[string]string{
			"/p/k": `2 put - 2600B /p/kept|5 put "eve" 1B /p/kept|6 put "eve" 2600B /p/kept|\d+ put "root" 2600B /p/kept`,
			`"/p/" --user="bob" --since=5 --until=11`: `8 put "bob" 2600B /p/between|11 put "bob" 6B /p/since`,
			"/p/n --since=1h --until=15":              `13 put "eve" 1B "/p/new\\n\\x1b"`,
			fmt.Sprint("--since=15 --until=", last): `15 delete "eve" - /p/deleted|16 put "bob" 0B /p/revoked|17 lease-revoked "eve" - /p/revoked|` +
				`18 put "bob" 0B /p/expired|19 lease-expired - - /p/expired`,
			"/p/n --user=bob":        ``,
			"/p/r --user=eve --json": `\{"revision":17,"time":"[^"]+","cause":"lease-revoked","user":"eve","key":"/p/revoked","bytes":0\}`,
		} {
			out, err := e.cairn(source, append([]string{"log"}, strings.Fields(flags)...)...)
			shown := regexp.MustCompile(`( +20\S+Z)? +`).ReplaceAllString(strings.TrimSpace(out), " ")
			if err != nil || !regexp.MustCompile("^"+strings.ReplaceAll(want, "|", "\n")+"$").MatchString(shown) {
				t.Errorf("log %s of %s: %v\n%s", flags, source, err, out)
			}
		}
	}
	for _, wrong := range []string{"log --since=yesterday", "log --since=0", "log --since=5 --until=4", "log --user=", "log --user=eve", "log --user=Eve --since=5", "log --since=20270109", "undo --by=", "undo --revision=2"} {
		if _, err := e.cairn("home", strings.Fields(wrong)...); err == nil {
			t.Errorf("%s has succeeded", wrong)
		}
	}
}
