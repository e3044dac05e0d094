package stores_test

import (
	"crypto/rand"
	"net/url"
	"os"
	"testing"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/buckettest"
	"github.com/cairn-kv/cairn/bucket/stores"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/internal/tool/emulator/emulatortest"
)

func TestContractOnTheEmulator(t *testing.T) {
	runContract(t, emulatortest.Start(t, emulator.Settings{}).URL("contract"))
}

func TestContractOnARealStore(t *testing.T) {
	location := os.Getenv("CAIRN_TEST_BUCKET")
	if location == "" {
		t.Skip("set CAIRN_TEST_BUCKET to a URL such as s3://BUCKET/PREFIX")
	}
	runContract(t, location)
}

// runContract gives each test a fresh prefix below location.
func runContract(t *testing.T, location string) {
	base, err := url.Parse(location)
	if err != nil {
		t.Fatal(err)
	}
	buckettest.Run(t, func(t *testing.T) bucket.Bucket {
		b, err := stores.Open(t.Context(), base.JoinPath(rand.Text()).String())
		if err != nil {
			t.Fatal(err)
		}
		return b
	})
}
