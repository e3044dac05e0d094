package archive

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

func FuzzSections(f *testing.F) {
	sound := appendSection(nil, appendSection(nil, nil, "name", []byte("first")), "name", nil)
	f.Add(sound)
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := splitSections(nil, "name", 0, data); err == nil && !bytes.HasPrefix(sound, data) {
			t.Fatal("forged a section")
		}
	})
}

func FuzzPart(f *testing.F) {
	f.Add(entry.AppendVersion(codec.AppendBytes(nil, "key"), &entry.KeyValue{Value: entry.ValueOf([]byte("value")), Version: 1}))
	f.Add(appendNumbers(codec.AppendBytes(nil, "key"), 1, 2, 3))
	f.Fuzz(func(_ *testing.T, raw []byte) {
		s := must(splitSections(nil, "", 0, appendSection(nil, nil, "", raw)))[0]
		_, _ = decodeKeys([]section{s})
		_, _ = decodeValueBlocks(s)
		_, _, _ = decodeContents([]section{s, s}, 1)
		_ = matchValues(raw, 1, func(int) *entry.KeyValue { return &entry.KeyValue{Key: []byte("key")} }, func(int, []byte) {})
	})
}

// FeedTables is FuzzTables, given its seeds.
func FeedTables(f *testing.F, a *Archive, index head.Index, records []entry.Record) {
	t := must(a.table(f.Context(), source{index: index}))
	keys := []byte(keysOf(records))
	f.Add(appendIndexTable(nil, t), keys)
	footer := t.chunks[0].append(entry.AppendPosition(nil, t.chunks[0].After))
	f.Add(footer, keys)
	f.Add(footer, []byte(must(splitSections(nil, "", 0, appendSection(nil, nil, "", keys)))[0]))
	f.Fuzz(func(t *testing.T, raw, keys []byte) {
		sections := must(splitSections(nil, "", 0, appendSection(nil, appendSection(nil, nil, "", raw), "", keys)))
		if footer, err := decodeFooter(sections, 0); err == nil {
			list := keyList(must(footer.keys.unpack(nil)))
			if !bytes.Equal(list, keys) {
				t.Fatal("a footer's keys changed in a round trip")
			}
			_, _ = mergeKeys([]keyList{list, list.after(footer.chunks[0].After.Revision)})
		}
		// A footer keeps its keys packed, so it is their reader that meets bytes which do not unpack.
		if footer, err := decodeFooter([]section{sections[0], keys}, 0); err == nil && footer.keys.rawBytes() <= wholeBytesMax {
			_, _ = footer.keys.unpack(nil)
		}
		if table, err := decodeIndexTable(raw); err == nil {
			again := must(decodeIndexTable(appendIndexTable(nil, table)))
			if !slices.Equal(again.chunkList(), table.chunkList()) || !slices.Equal(again.earlier, table.earlier) {
				t.Fatal("a table changed in a round trip")
			}
		}
	})
}

func TestASectionOfAnySizeReadsBack(t *testing.T) {
	for _, size := range []int{0, 1, defaultBlockBytes, wholeBytesMax, wholeBytesMax + 1} {
		var raw []byte
		for len(raw) < size {
			raw = fmt.Append(raw, len(raw)/100)
		}
		object := appendPlainSection(nil, appendSection(nil, nil, "name", raw[:size]), "name", raw[:size])
		for i, s := range must(splitSections(nil, "name", 0, object)) {
			if !bytes.Equal(must(s.unpack(nil)), raw[:size]) {
				t.Errorf("the %d bytes of section %d came back changed", size, i)
			}
		}
	}
}

func FuzzSavedLog(f *testing.F) {
	e := entry.Next(entry.Origin, 1, entry.Stamp{}, entry.Body{})
	f.Add(codec.AppendBytes(nil, e.Bytes()))
	f.Fuzz(func(_ *testing.T, raw []byte) {
		_, _ = decodeSavedLog(head.SavedLog{Base: entry.Origin, Last: e.Position}, must(splitSections(nil, "name", 0, appendSection(nil, nil, "name", raw))))
	})
}

// repack returns a part as a build with another compressor would make it.
func repack(name string, part []byte, l partLayout) (object []byte) {
	var table []byte
	blocks := must(decodeValueBlocks(must(splitSections(nil, name, l.tableAt, part[l.tableAt:l.keysAt]))[0]))
	for i, s := range must(splitSections(nil, name, 0, part)) {
		raw, start := must(s.unpack(nil)), len(object)
		if i == len(blocks) {
			raw = table
		}
		var pieces [][]byte
		for piece := range slices.Chunk(raw, 3) {
			pieces = append(pieces, s2.Encode(nil, piece))
		}
		if object = appendPacked(nil, object, name, must(s2.ConcatBlocks(nil, pieces...))); i < len(blocks) {
			table = appendNumbers(codec.AppendBytes(table, blocks[i].firstKey), int64(len(object)-start))
		}
	}
	return object
}

func TestANarrowListingCoversEveryEssentialChunk(t *testing.T) {
	for _, span := range [][2]entry.Index{{1, 1}, {9, 10}, {1, 1200}, {990, 1010}, {99_995, 100_004}, {199, 298}, {199, 299}} {
		var chunks []expected
		for first := span[0]; first <= span[1]; first++ {
			chunks = append(chunks, expected{object: chunkObject(head.Chunk{After: entry.Position{Index: first - 1}, Last: entry.Position{Index: first}, Foldered: first%2 == 0})})
		}
		prefixes := essentialPrefixes(head.Head{}, chunks)
		for _, c := range chunks {
			if !slices.ContainsFunc(prefixes, func(p string) bool { return strings.HasPrefix(c.name, p) }) {
				t.Fatalf("none of %v covers %s", prefixes, c.name)
			}
		}
	}
}

func TestReadersOfALargeBlockTakeTurns(t *testing.T) {
	a := New(nil, Options{TransferBytes: largeBlockBytes})
	large, small := Packed{section: s2.Encode(nil, make([]byte, largeBlockBytes+1))}, Packed{section: s2.Encode(nil, []byte("x"))}
	release := must(a.Admit(t.Context(), large))
	must(a.Admit(t.Context(), small))()
	impatient, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if _, err := a.Admit(impatient, large); err == nil {
		t.Error("two were admitted at once")
	}
	release()
	must(a.Admit(t.Context(), large))()
}

func TestTheCacheLeavesRoomForTheLogAndShrinksAsTheLogGrows(t *testing.T) {
	const fileBytes, roomFor = 100_000, 10
	dir := t.TempDir()
	cached := func() int64 {
		files, _ := os.ReadDir(dir)
		return int64(len(files))
	}
	var logBytes int64
	a := New(nil, Options{CacheDir: dir, CacheBytes: 1 << 30, DiskFreeBytes: func() (int64, error) {
		return diskHeadroomBytes + (roomFor-cached())*(fileBytes+diskBlockBytes) - logBytes, nil
	}})
	for i := range 3 * roomFor {
		a.cache.write(extent{fmt.Sprint(i), 0, fileBytes}, make([]byte, fileBytes))
	}
	if got := cached(); got != roomFor {
		t.Errorf("%d files are cached, and there is room for %d", got, roomFor)
	}
	for want := int64(roomFor - 1); want >= 0; want-- {
		logBytes += fileBytes + diskBlockBytes
		a.TrimCache()
		if got := cached(); got != want {
			t.Fatalf("%d files are cached, and there is room for %d", got, want)
		}
	}
}

// RepackedParts returns so many of s's parts, by name, as repack makes them.
func RepackedParts(ctx context.Context, a *Archive, s head.Snapshot, first, count int, contents func(name string) []byte) map[string][]byte {
	parts := map[string][]byte{}
	for _, p := range partsOf(s, must(a.contents(ctx, s)))[first:][:count] {
		parts[p.name] = repack(p.name, contents(p.name), p.partLayout)
	}
	return parts
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
