package revisions_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/crypt/crypttest"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	. "github.com/cairn-kv/cairn/internal/storage/archive/revisions"
)

func TestTheLedgerSendsAnEncryptedClustersCredentialsToNoOtherEndpoint(t *testing.T) {
	for home, want := range map[string]bool{
		"s3://old/prod?endpoint=https://store": true,
		"s3://old/prod?region=us-east-1":       true,
		"s3://old/prod?endpoint=https://other": false,
		"gs://old/prod?endpoint=https://store": false,
	} {
		b, opened := memory.New(time.Now), false
		ledger := head.Ledger{Family: 1, Home: home}
		Must(b.Put(t.Context(), objname.Ledger, ledger.Encode(), bucket.Condition{}))
		_, err := JumpPast(t.Context(), archive.New(b, archive.Options{
			URL: "s3://new/prod?endpoint=https://store", Keys: crypttest.Ring(t, "a"),
			Open: func(context.Context, string) (bucket.Bucket, error) { opened = true; return nil, ErrFlaky },
		}), 1)
		if opened != want || !errors.Is(err, ErrUnclaimed) {
			t.Errorf("%s is opened: %v, with %v", home, opened, err)
		}
	}
}
