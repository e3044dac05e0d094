package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tidwall/btree"

	"github.com/cairn-kv/cairn/internal/entry"
)

func BenchmarkAlternativeKeys(b *testing.B) {
	keys := manyKeys(benchKeys, nil, 0)
	order := rand.Perm(benchKeys)
	b.Run("own", func(b *testing.B) {
		var t tree[*entry.KeyValue]
		for _, i := range order {
			t = t.with([]keyEdit{{item: keys[i]}}, byKey, nil)
		}
		b.ReportAllocs()
		for b.Loop() {
			t = t.with([]keyEdit{{item: keys[rand.N(benchKeys)]}}, byKey, nil)
		}
	})
	for _, degree := range []int{4, 8, 16, 32} {
		b.Run(fmt.Sprint("tidwall-", degree), func(b *testing.B) {
			t := btree.NewBTreeGOptions(func(a, b *entry.KeyValue) bool { return byKey(a, b) < 0 }, btree.Options{Degree: degree, NoLocks: true})
			for _, i := range order {
				t.Set(keys[i])
			}
			b.ReportAllocs()
			for b.Loop() {
				t = t.Copy()
				t.Set(keys[rand.N(benchKeys)])
			}
		})
	}
}

func BenchmarkAlternativeRequests(b *testing.B) {
	random := func(revision int) (r receipt) {
		binary.LittleEndian.PutUint64(r.nonce[:], rand.Uint64())
		r.revision = int64(revision)
		return r
	}
	b.Run("segments", func(b *testing.B) {
		var t requestTable
		for i := range requestsMax {
			t.add(random(i))
		}
		b.ReportAllocs()
		for i := requestsMax; b.Loop(); i++ {
			r := random(i)
			t.find(RequestID{r.nonce, r.revision - 100})
			t.add(r)
		}
	})
	b.Run("tree", func(b *testing.B) {
		byNonce := func(a, b receipt) int { return bytes.Compare(a.nonce[:], b.nonce[:]) }
		var t tree[receipt]
		for i := range requestsMax {
			t = t.with([]edit[receipt]{{item: random(i)}}, byNonce, nil)
		}
		b.ReportAllocs()
		for i := requestsMax; b.Loop(); i++ {
			r := random(i)
			t.get(func(item receipt) int { return byNonce(item, r) })
			t = t.with([]edit[receipt]{{item: r}}, byNonce, nil)
		}
	})
}
