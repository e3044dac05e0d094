package main

import (
	"os"
	"strings"
	"testing"
)

func TestARestoreDoesNotVouchForABackupThatNotedNoReports(t *testing.T) {
	e := &estate{T: t, dir: t.TempDir(), keys: map[string]string{}, states: map[int64]map[string]string{}}
	e.succeed("home", "init")
	e.live("home", "a")
	e.succeed("home", "backup", "--to", e.url("backup"))
	e.copy("backup", "short") // which is the backup, once it has lost what the next run adds
	e.live("home", "a")
	e.succeed("home", "backup", "--to", e.url("backup"))
	for _, notes := range []string{"reached", "source"} { // the first copiers put neither
		e.must(os.RemoveAll(e.path("short/" + notes)))
	}

	var said strings.Builder
	root := rootCommand()
	root.SetArgs([]string{"restore", "--bucket", e.url("short"), "--to", e.url(e.fresh())})
	root.SetOut(&said)
	root.SetErr(&said)
	e.must(root.ExecuteContext(t.Context()))
	if got := lastNumber("as of revision", said.String()); got >= e.last || strings.Contains(said.String(), "has every revision") || !strings.Contains(said.String(), "no telling") {
		t.Errorf("the backup reported revision %d, and the restore has %d, but said: %s", e.last, got, &said)
	}
}

func TestBackupAndVerifyFailOverADamagedSpare(t *testing.T) {
	e := &estate{T: t, dir: t.TempDir()}
	e.succeed("home", "init")
	e.succeed("home", "backup", "--to", e.url("backup"))
	e.without("backup/head.spare", []byte("junk"), func() {
		_, copied := e.cairn("home", "backup", "--to", e.url("backup"))
		_, verified := e.cairn("backup", "verify")
		for _, err := range []error{copied, verified} {
			if err == nil || !strings.Contains(err.Error(), "head.spare is damaged") {
				t.Errorf("it ended with %v", err)
			}
		}
	})
	e.succeed("backup", "verify")
}
