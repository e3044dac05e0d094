package activity

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/cairn-kv/cairn/internal/base/yield"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// keysPerTurn are counted between offers of the core.
const keysPerTurn = 2048

// A UsageRequest asks what takes the room under a prefix.
type UsageRequest struct {
	Prefix []byte `json:"prefix"`
	Rows   int    `json:"rows"`
	// Depth is how many separators past Prefix a row may reach, or 0 for any number.
	Depth int    `json:"depth,omitempty"`
	By    string `json:"by"` // bytes or keys
}

// Validate returns an error that names the flag of `cairn du`.
func (r UsageRequest) Validate() error {
	switch {
	case r.By != "bytes" && r.By != "keys":
		return fmt.Errorf("--by: %q is not bytes or keys", r.By)
	case r.Depth < 0:
		return fmt.Errorf("--depth cannot be %d", r.Depth)
	}
	return validateRows(r.Rows)
}

// A Share is what the keys under one prefix hold: their own bytes, and their values'.
type Share struct {
	Prefix string `json:"prefix"` // see Text
	Keys   int64  `json:"keys"`
	Bytes  int64  `json:"bytes"`
}

// Usage is what a prefix holds at one revision, and the largest prefixes under it. Its figures are exact.
type Usage struct {
	Revision int64 `json:"revision"`
	// MayBeStale says that no leader has confirmed Revision to be the newest.
	MayBeStale bool    `json:"may_be_stale,omitempty"`
	Total      Share   `json:"total"`
	Prefixes   []Share `json:"prefixes"`
}

// A folder is a prefix whose keys are being counted.
type folder struct {
	name []byte
	Share
	largestPart int64 // of the folders in it
}

// A census counts keys in their order. So only the folders around the latest key are open, and the others are whole.
type census struct {
	UsageRequest
	open    []folder // the request's prefix first
	largest []folder // that have been closed
}

// MeasureUsage answers a valid request. It reads no value, and fails only if ctx ends.
func MeasureUsage(ctx context.Context, state *store.State, r UsageRequest) (Usage, error) {
	c, counted := census{UsageRequest: r, open: []folder{{name: r.Prefix}}}, 0
	_ = state.Ascend(entry.PrefixRange(r.Prefix), func(kv *entry.KeyValue) bool { // a State cannot fail
		c.count(kv)
		if counted++; counted%keysPerTurn != 0 {
			return true
		}
		yield.Yield()
		return ctx.Err() == nil
	})
	for len(c.open) > 1 {
		c.closeLast()
	}
	c.keepLargest()
	u := Usage{Revision: state.Revision(), Total: c.open[0].named(), Prefixes: []Share{}}
	for _, f := range c.largest {
		u.Prefixes = append(u.Prefixes, f.named())
	}
	return u, ctx.Err()
}

func (f folder) named() Share {
	f.Prefix = Text(string(f.name))
	return f.Share
}

func (c *census) last() *folder { return &c.open[len(c.open)-1] }

func (c *census) count(kv *entry.KeyValue) {
	for !bytes.HasPrefix(kv.Key, c.last().name) {
		c.closeLast()
	}
	for len(c.open) <= cmp.Or(c.Depth, nameBytesMax) {
		end := nextPrefix(kv.Key, len(c.last().name))
		if end == 0 || end > len(c.Prefix)+nameBytesMax {
			break
		}
		c.open = append(c.open, folder{name: kv.Key[:end]})
	}
	c.last().Keys++
	c.last().Bytes += int64(len(kv.Key) + kv.Value.Len())
}

func (c *census) size(f *folder) int64 {
	if c.By == "keys" {
		return f.Keys
	}
	return f.Bytes
}

// closeLast leaves out a folder that holds nothing but one other.
func (c *census) closeLast() {
	f := *c.last()
	c.open = c.open[:len(c.open)-1]
	outer := c.last()
	outer.Keys, outer.Bytes, outer.largestPart = outer.Keys+f.Keys, outer.Bytes+f.Bytes, max(outer.largestPart, c.size(&f))
	tooSmall := len(c.largest) >= c.Rows && c.size(&f) <= c.size(&c.largest[c.Rows-1])
	if f.largestPart < c.size(&f) && !tooSmall {
		if c.largest = append(c.largest, f); len(c.largest)%c.Rows == 0 {
			c.keepLargest()
		}
	}
}

func (c *census) keepLargest() {
	slices.SortStableFunc(c.largest, func(a, b folder) int { return cmp.Compare(c.size(&b), c.size(&a)) })
	c.largest = c.largest[:min(len(c.largest), c.Rows)]
}
