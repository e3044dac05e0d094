package embed_test

import (
	"errors"
	"testing"

	"github.com/cairn-kv/cairn/embed"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/crypt/crypttest"
)

func TestAnEncryptedNodeGivesItsDataBackOnlyWithItsKey(t *testing.T) {
	key, bucket := crypttest.File(t, "a"), "file://"+t.TempDir()
	check(t, embed.InitEncrypted(patient(t), bucket, key))
	for name, bucket := range map[string]string{"alone": "", "with a bucket": bucket} {
		t.Run(name, func(t *testing.T) {
			config := embed.Config{Name: "a", Bucket: bucket, DataDir: t.TempDir(), EncryptionKeyFile: key}
			n := start(t, config)
			swap(t, n, "secret")
			check(t, n.Close())
			for file, want := range map[string]error{"": crypt.ErrNoKey, crypttest.File(t, "other"): crypt.ErrWrongKey} {
				wrong := config
				wrong.EncryptionKeyFile = file
				n, err := embed.Start(patient(t), wrong)
				if err == nil {
					err = n.WaitReady(patient(t))
					n.Kill()
				}
				if !errors.Is(err, want) {
					t.Errorf("got %v, and not %v", err, want)
				}
			}
			if got := swap(t, start(t, config), ""); got != "secret" {
				t.Errorf("it had %q", got)
			}
		})
	}
}
