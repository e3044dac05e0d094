package stores_test

import (
	"crypto/rand"
	"io"
	"net/http"
	"net/http/httptest"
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

// The server only reads. Without a CRC in the answer, puts keep to MD5.
func BenchmarkPutOfAChunk(b *testing.B) {
	for name, repeatsCRC := range map[string]bool{"md5": false, "crc": true} {
		b.Run(name, func(b *testing.B) {
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				io.Copy(io.Discard, r.Body)
				if w.Header().Set("ETag", "x"); repeatsCRC {
					w.Header().Set("X-Amz-Checksum-Crc32c", r.Header.Get("X-Amz-Checksum-Crc32c"))
				}
			}))
			defer server.Close()
			store, data := must(stores.Open(b.Context(), "s3://name?endpoint="+server.URL)), make([]byte, 8<<20)
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				must(store.Put(b.Context(), "x", data, always))
			}
		})
	}
}
