package main

import (
	"errors"
	"testing"

	"github.com/cairn-kv/cairn/internal/node"
)

func TestOnlyANodeWithNoSettingsMakesAStoreUnasked(t *testing.T) {
	makes := func(args ...string) bool {
		flags, cfg := serveCommand().Flags(), node.DefaultConfig()
		if err := errors.Join(flags.Parse(args), flagsFromEnvironment(flags), completeConfig(&cfg, flags)); err != nil {
			t.Fatal(err)
		}
		return cfg.InitIfEmpty
	}
	if !makes() {
		t.Error("with no settings it makes none")
	}
	if makes("--name", "a") {
		t.Error("with a flag it makes one")
	}
	for _, variable := range []string{"CAIRN_DATA_DIR", "CAIRN_BUCKET_URL", "ETCD_DATA_DIR"} {
		t.Run(variable, func(t *testing.T) {
			if t.Setenv(variable, "data"); makes() {
				t.Error("it makes one")
			}
		})
	}
}
