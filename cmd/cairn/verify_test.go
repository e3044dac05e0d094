package main

import (
	"strings"
	"testing"
)

func TestVerifyNamesADamagedLedgerAndALostIdentity(t *testing.T) {
	e := &estate{T: t, dir: t.TempDir(), keys: map[string]string{}, states: map[int64]map[string]string{}}
	e.succeed("home", "init")
	e.live("home", "a")
	e.succeed("home", "verify") // with no ledger yet
	e.succeed("home", "restore", "--to", e.url("drill"))
	e.succeed("drill", "verify")
	e.copy("home", "copy")
	for _, source := range []string{"home", "copy"} {
		named := func(object string, data []byte) {
			e.without(source+"/"+object, data, func() {
				if said, err := e.cairn(source, "verify"); err == nil || !strings.Contains(said, object) {
					t.Errorf("with %q for %s of the %s, verify returned %v and said: %s", data, object, source, err, said)
				}
			})
		}
		named("revisions", []byte("junk"))
		for _, object := range e.objects(source) {
			if strings.HasPrefix(object, "identity/") {
				named(object, nil)
			}
			if strings.HasSuffix(object, "/record") {
				named(object, []byte("junk"))
			}
		}
		e.succeed(source, "verify")
	}
}

func TestVerifyNamesALedgerThatWasDeleted(t *testing.T) {
	e := &estate{T: t, dir: t.TempDir(), keys: map[string]string{}, states: map[int64]map[string]string{}}
	e.succeed("home", "init")
	e.live("home", "a")
	e.succeed("home", "restore", "--to", e.url("drill"))
	e.without("home/revisions", nil, func() {
		if said, err := e.cairn("home", "verify"); err == nil || !strings.Contains(said, "revisions") {
			t.Errorf("verify returned %v and said: %s", err, said)
		}
	})
}
