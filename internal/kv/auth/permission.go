package auth

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/authpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// An Access is a way to use a key.
type Access int

// The accesses.
const (
	Read Access = iota
	Write
)

// A permission is one of a role's.
type permission struct {
	key, rangeEnd []byte // as they were granted
	kind          authpb.Permission_Type
	end           []byte // of the keys; nil is past every key
	role          string
	// serial rises with each of a role's permissions. Those with the same key are listed in that order.
	serial uint64
}

func (p *permission) gives(access Access) bool {
	switch {
	case len(p.key) == 0: // which only an import brings: older etcd takes it, and to etcd it is past every key
		return false
	case access == Read:
		return p.kind == authpb.Permission_READ || p.kind == authpb.Permission_READWRITE
	}
	return p.kind == authpb.Permission_WRITE || p.kind == authpb.Permission_READWRITE
}

// endsAfter reports whether there is such a permission, and its keys end after key.
func (p *permission) endsAfter(key []byte) bool {
	return p != nil && (p.end == nil || bytes.Compare(p.end, key) > 0)
}

func (p *permission) compareRange(key, rangeEnd []byte) int {
	if order := bytes.Compare(p.key, key); order != 0 {
		return order
	}
	return bytes.Compare(p.rangeEnd, rangeEnd)
}

// further returns the permission whose keys end later. Either may be nil.
func further(a, b *permission) *permission {
	if a == nil || b != nil && !reaches(a.end, b.end) {
		return b
	}
	return a
}

// reaches reports whether end is at or past goal. Nil is past every key.
func reaches(end, goal []byte) bool {
	return end == nil || goal != nil && bytes.Compare(end, goal) >= 0
}

// A permissionSet is an interval tree.
type permissionSet struct{ tree[interval] }

// An interval is a permission's place in a set.
type interval struct {
	*permission
	furthest [2]*permission // for each Access, of this one and those below it
}

func (a interval) compare(b interval) int {
	if order := a.compareRange(b.key, b.rangeEnd); order != 0 {
		return order
	}
	return cmp.Or(strings.Compare(a.role, b.role), cmp.Compare(a.serial, b.serial))
}

func (a interval) above(left, right interval) interval {
	for access := range a.furthest {
		if a.furthest[access] = further(left.furthest[access], right.furthest[access]); a.gives(Access(access)) {
			a.furthest[access] = further(a.furthest[access], a.permission)
		}
	}
	return a
}

// find returns a permission that was granted for just this range, or nil. An import can bring several.
func (s *permissionSet) find(key, rangeEnd []byte) *permission {
	for n := s.root; n != nil; {
		switch order := n.item.compareRange(key, rangeEnd); {
		case order > 0:
			n = n.children[left]
		case order < 0:
			n = n.children[right]
		default:
			return n.item.permission
		}
	}
	return nil
}

// giving yields the permissions under n that give an access to key, until yield returns false.
func giving(n *node[interval], access Access, key []byte, yield func(*permission) bool) bool {
	switch {
	case n == nil || !n.item.furthest[access].endsAfter(key):
		return true
	case bytes.Compare(n.item.key, key) > 0:
		return giving(n.children[left], access, key, yield)
	}
	if p := n.item.permission; p.gives(access) && p.endsAfter(key) && !yield(p) {
		return false
	}
	return giving(n.children[left], access, key, yield) && giving(n.children[right], access, key, yield)
}

// furthestFrom returns the permission that gives an access to key and reaches furthest, or nil.
func (s *permissionSet) furthestFrom(access Access, key []byte) (best *permission) {
	for n := s.root; n != nil; {
		if bytes.Compare(n.item.key, key) > 0 {
			n = n.children[left]
			continue
		}
		before, _ := n.child(left)
		if best = further(best, before.furthest[access]); n.item.gives(access) {
			best = further(best, n.item.permission)
		}
		n = n.children[right]
	}
	if !best.endsAfter(key) {
		return nil
	}
	return best
}

// list returns the permissions as etcd lists them.
func (s *permissionSet) list() (list []*authpb.Permission) {
	byKeyAndAge := func(a, b interval) int { return cmp.Or(bytes.Compare(a.key, b.key), cmp.Compare(a.serial, b.serial)) }
	for _, p := range slices.SortedFunc(s.all(), byKeyAndAge) {
		list = append(list, &authpb.Permission{PermType: p.kind, Key: p.key, RangeEnd: p.rangeEnd})
	}
	return list
}

func holdsKeys(p *authpb.Permission) bool {
	return len(p.Key) > 0 && entry.RangeOf(p.Key, p.RangeEnd).Contains(p.Key)
}
