package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// A section has the same length under every key. So an object can be encrypted anew under its own name: no offset
// changes, no head or index has to, and a reader may get each range from either version. Keys change one at a time,
// so an object's first section has its oldest.

// ErrOldKeyInUse says that Rekey must wait for bytes that are on their way to the bucket.
var ErrOldKeyInUse = errors.New("an upload or an inline chunk still has an old key")

// rekeyShare is how many times an object counts against the budget for downloads, so that most is left to clients.
const rekeyShare = 4

// firstKey returns the key of the object that begins with data.
func firstKey(data []byte) crypt.ID { return crypt.IDOf(data[min(len(data), sectionHeaderBytes):]) }

// InlineIsUnder reports whether all of those chunks that are inline are under that key.
func InlineIsUnder(id crypt.ID, chunks []head.Chunk) bool {
	return !slices.ContainsFunc(chunks, func(c head.Chunk) bool { return c.Inline != "" && firstKey([]byte(c.Inline)) != id })
}

// rekeyed returns a copy of an object under the current key, or nil if that changes nothing. It also reports whether all of
// data is sound. What is not stays as it is, and the sections behind it are searched for, since a ranged read still reaches them.
func (a *Archive) rekeyed(name string, data []byte) (object []byte, sound bool) {
	keys, starts, unread := a.opts.Keys, []uint64(nil), 0
	for at := 0; at < len(data); {
		end, sections := at+sectionBytes(data[at:]), []section(nil)
		if isEncrypted(data[at:]) && end <= len(data) {
			sections, _ = splitSections(keys, name, int64(at), data[at:end])
		}
		if sections == nil {
			at, unread = at+1, unread+1
			continue
		}
		if firstKey(data[at:]) != keys.Current() {
			if object == nil {
				object = bytes.Clone(data)
			}
			appendPacked(keys, object[:at], name, sections[0]) // which ends where the old one did
		}
		maybeYield(end - at)
		starts, at = append(starts, uint64(at)), end
	}
	if unread == trailerBytes && len(starts) >= footerSections { // as in a chunk
		return object, binary.LittleEndian.Uint64(data[len(data)-trailerBytes:]) == starts[len(starts)-footerSections]
	}
	return object, unread == 0
}

// uploads counts the puts in flight under each key.
type uploads struct {
	mu    sync.Mutex
	byKey map[crypt.ID]int
}

func (u *uploads) add(id crypt.ID, n int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.byKey[id] += n; u.byKey[id] == 0 {
		delete(u.byKey, id)
	}
}

func (u *uploads) areAllUnder(id crypt.ID) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return len(u.byKey) == 0 || len(u.byKey) == 1 && u.byKey[id] > 0
}

// putObject makes one attempt to upload an object.
func (a *Archive) putObject(ctx context.Context, name string, data []byte, condition bucket.Condition) (err error) {
	// A head is going to name what a leader puts. What a node saves for a recovery must land even where there is none.
	if bucket.HasGuard(ctx) {
		ctx = bucket.WithLandmark(ctx, objname.Head)
	}
	if a.opts.Keys != nil && isEncrypted(data) {
		err = a.putEncrypted(ctx, name, data, condition.Absent)
	} else {
		_, err = a.bucket.Put(ctx, name, data, condition)
	}
	if err != nil {
		return fmt.Errorf("put %s: %w", name, err)
	}
	return nil
}

// putEncrypted puts the sections under the current key, however long ago they were packed. Each of its puts
// has a condition, so that one which lands late cannot bring an old key back over what Rekey has written.
func (a *Archive) putEncrypted(ctx context.Context, name string, data []byte, onlyIfAbsent bool) error {
	id := firstKey(data)
	a.uploads.add(id, 1)
	defer a.uploads.add(id, -1)
	data = a.underCurrentKey(name, data)
	_, err := a.bucket.Put(ctx, name, data, bucket.Condition{Absent: true})
	if !errors.Is(err, bucket.ErrConditionFailed) {
		return err
	}
	// What is there may have landed late, under an old key.
	if onlyIfAbsent {
		return cmp.Or(a.rekeyObject(ctx, bucket.Object{Name: name, Bytes: int64(len(data))}), err)
	}
	there, etag, err := a.bucket.Get(ctx, name)
	if firstKey(there) == a.opts.Keys.Current() { // which may have just changed. Rekey will leave this ETag as it is.
		data = a.underCurrentKey(name, data)
	}
	if err == nil {
		_, err = a.bucket.Put(ctx, name, data, bucket.Condition{ETag: etag})
	}
	if asChanged(err) == errChanged { // it may have been deleted
		_, err = a.bucket.Put(ctx, name, data, bucket.Condition{Absent: true})
	}
	return asChanged(err)
}

func (a *Archive) underCurrentKey(name string, data []byte) []byte {
	if firstKey(data) != a.opts.Keys.Current() {
		if object, _ := a.rekeyed(name, data); object != nil {
			return object
		}
	}
	return data
}

// errChanged is worth another attempt, unlike the errors that it stands for.
var errChanged = errors.New("an object changed while it was being replaced")

func asChanged(err error) error {
	if errors.Is(err, bucket.ErrConditionFailed) || errors.Is(err, bucket.ErrNotFound) {
		return errChanged
	}
	return err
}

// errKeyWithdrawn ends a rewrite under a key that may be only in memory.
var errKeyWithdrawn = errors.New("the key file no longer has the new key")

// Rekey returns once no object needs any but the current key, which h names. That goes for what
// an interrupted restore or import has left too, which has the same data. Only the leader may call it.
func (a *Archive) Rekey(ctx context.Context, h head.Head) error {
	if current := a.opts.Keys.Current(); !a.uploads.areAllUnder(current) || !InlineIsUnder(current, h.Chunks) {
		return ErrOldKeyInUse
	}
	clusters, err := a.Clusters(ctx)
	if err != nil {
		return err
	}
	var objects []bucket.Object
	for _, cluster := range clusters {
		listed, err := a.listEncrypted(ctx, cluster)
		if err != nil {
			return err
		}
		objects = append(objects, listed...)
	}
	progress := a.newProgress("encrypting the bucket with the new key", len(objects))
	weigh := func(o bucket.Object) int64 {
		return rekeyShare * max(o.Bytes, a.opts.TransferBytes/int64(a.opts.Parallelism))
	}
	return pipeline(ctx, a, objects, weigh, func(ctx context.Context, o bucket.Object) (struct{}, error) {
		if keys := a.opts.Keys; !keys.FileHas(keys.Current()) {
			return struct{}{}, errKeyWithdrawn
		}
		return struct{}{}, a.Retry(ctx, func() error {
			if err := a.rekeyObject(ctx, o); !errors.Is(err, bucket.ErrNotFound) {
				return err
			}
			return nil
		})
	}, func(struct{}) error {
		progress.advance()
		return nil
	})
}

// listEncrypted returns the objects that have sections, named by a head or not.
func (a *Archive) listEncrypted(ctx context.Context, cluster uint64) ([]bucket.Object, error) {
	lists, err := collect(ctx, a, append(dataFolders(cluster), objname.Folder(objname.LogsPrefix, cluster)), a.List)
	return slices.DeleteFunc(slices.Concat(lists...), func(o bucket.Object) bool {
		return o.Bytes == 0 || !objname.Pattern.MatchString(o.Name) && !isDescription(o) && !strings.HasSuffix(o.Name, "/"+savedEntries)
	}), err
}

func isDescription(o bucket.Object) bool { return strings.HasSuffix(o.Name, "/"+savedDescription) }

// firstBytes reads enough of an object for firstKey.
func (a *Archive) firstBytes(ctx context.Context, o bucket.Object) ([]byte, error) {
	return a.bucket.GetRange(ctx, o.Name, 0, int64(sectionHeaderBytes+crypt.IDBytes))
}

// rekeyObject puts on condition, so that it brings back nothing that has been deleted meanwhile.
func (a *Archive) rekeyObject(ctx context.Context, o bucket.Object) error {
	if start, err := a.firstBytes(ctx, o); err != nil || firstKey(start) == a.opts.Keys.Current() {
		return err
	}
	defer a.NoteBuffer(2 * o.Bytes)()
	data, etag, err := a.bucket.Get(ctx, o.Name)
	if err != nil {
		return err
	}
	rekey := a.rekeyed
	if isDescription(o) {
		rekey = a.rekeyedDescription
	}
	object, sound := rekey(o.Name, data)
	if !sound || int64(len(data)) != o.Bytes { // what was damaged only on its way here must not be written back
		again, _, err := a.bucket.Get(ctx, o.Name)
		if err != nil || !bytes.Equal(again, data) {
			return cmp.Or(err, errChanged)
		}
	}
	if object != nil {
		_, err = a.bucket.Put(ctx, o.Name, object, bucket.Condition{ETag: etag})
	}
	return asChanged(err)
}

// rekeyedDescription is rekeyed for the inline chunks in a saved log's description.
func (a *Archive) rekeyedDescription(_ string, data []byte) (description []byte, sound bool) {
	l, err := head.DecodeSavedLog(data) // a damaged one has no chunks
	for i, c := range l.Chunks {
		if object, _ := a.rekeyed(objname.Chunk(c), []byte(c.Inline)); object != nil {
			l.Chunks[i].Inline = head.Inline(object)
			description = l.Encode()
		}
	}
	return description, err == nil
}
