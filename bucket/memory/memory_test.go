package memory_test

import (
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/buckettest"
	"github.com/cairn-kv/cairn/bucket/memory"
)

func TestContract(t *testing.T) {
	buckettest.Run(t, func(*testing.T) bucket.Bucket { return memory.New(time.Now) })
}

func TestCloneIsIndependent(t *testing.T) {
	original := memory.New(time.Now)
	if _, err := original.Put(t.Context(), "x", []byte("kept"), bucket.Condition{}); err != nil {
		t.Fatal(err)
	}
	clone := original.Clone()
	if err := original.Delete(t.Context(), "x"); err != nil {
		t.Fatal(err)
	}
	if data, _, err := clone.Get(t.Context(), "x"); string(data) != "kept" {
		t.Fatalf("the clone holds %q, %v", data, err)
	}
}
