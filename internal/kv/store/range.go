package store

import (
	"bytes"
	"cmp"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A ResponseBudget is told of the memory that a response is about to take, and may refuse
// it. Its error is returned as it is. It is not told of values that must be loaded:
// the Loader sees all of those.
type ResponseBudget interface {
	Weigh(bytes int64) error
}

// What a key takes of a response, beside its own bytes: while the range is walked,
// and as a message.
const (
	walkedKeyBytes = 16
	messageBytes   = 160
)

// Range answers r from v, whatever revision r names. The response has no header,
// and shares the bytes of its keys and values with v.
func Range(v View, r *pb.RangeRequest, load Loader, scale ResponseBudget) (*pb.RangeResponse, error) {
	kvs, count, err := selectKeys(v, r, scale)
	if err != nil {
		return nil, err
	}
	if r.SortTarget == pb.RangeRequest_VALUE {
		if err := load(kvs); err != nil {
			return nil, err
		}
	}
	sortKeys(kvs, r)
	response := &pb.RangeResponse{Count: int64(count)}
	if r.Limit > 0 && int64(len(kvs)) > r.Limit {
		kvs, response.More = kvs[:r.Limit], true
	}
	response.Kvs, err = weighedMessages(kvs, r.KeysOnly, load, scale)
	return response, err
}

// weighedMessages is Messages, once scale has allowed them.
func weighedMessages(kvs []*entry.KeyValue, keysOnly bool, load Loader, scale ResponseBudget) ([]*mvccpb.KeyValue, error) {
	size := int64(messageBytes)
	for _, kv := range kvs {
		if size += int64(messageBytes + len(kv.Key)); !keysOnly && !kv.NeedsLoading() {
			size += int64(kv.Value.Len())
		}
	}
	if err := scale.Weigh(size); err != nil {
		return nil, err
	}
	return Messages(kvs, keysOnly, load)
}

// selectKeys returns the keys that r may answer with, one more than its limit if
// there are more, and the count of the whole range before any filter.
func selectKeys(v View, r *pb.RangeRequest, scale ResponseBudget) ([]*entry.KeyValue, int, error) {
	keys := entry.RangeOf(r.Key, r.RangeEnd)
	if r.CountOnly {
		count, err := v.Count(keys)
		return nil, count, err
	}
	limited := StopsAtLimit(r)
	var kvs []*entry.KeyValue
	var refusal error
	count, all := 0, true
	_, resident := v.(*State) // any other view may fetch the values that it yields
	err := v.Ascend(keys, func(kv *entry.KeyValue) bool {
		count++
		size := int64(walkedKeyBytes)
		if within(kv.ModRevision, r.MinModRevision, r.MaxModRevision) &&
			within(kv.CreateRevision, r.MinCreateRevision, r.MaxCreateRevision) {
			if !resident {
				kv = needed(kv, r)
				size += keyValueBytes(kv) - UnloadedBytes([]*entry.KeyValue{kv})
			}
			kvs = append(kvs, kv)
		}
		all, refusal = !limited || int64(len(kvs)) <= r.Limit, scale.Weigh(size)
		return all && refusal == nil
	})
	if err = cmp.Or(err, refusal); err == nil && !all {
		count, err = v.Count(keys)
	}
	return kvs, count, err
}

// needed returns kv without its value, if r has no use for that.
func needed(kv *entry.KeyValue, r *pb.RangeRequest) *entry.KeyValue {
	if !r.KeysOnly || r.SortTarget == pb.RangeRequest_VALUE {
		return kv
	}
	return kv.WithoutValue()
}

// StopsAtLimit reports whether r's limit ends the walk over its keys. Given a sort target
// but neither an order nor a filter, etcd applies the limit first and sorts only what is left.
func StopsAtLimit(r *pb.RangeRequest) bool {
	return r.Limit > 0 && InKeyOrder(r) && (r.SortTarget == pb.RangeRequest_KEY || !Filtered(r))
}

// InKeyOrder reports whether r asks for no order but that of the keys.
func InKeyOrder(r *pb.RangeRequest) bool {
	return r.SortOrder == pb.RangeRequest_NONE ||
		r.SortOrder == pb.RangeRequest_ASCEND && r.SortTarget == pb.RangeRequest_KEY
}

// Filtered reports whether r selects keys by their revisions.
func Filtered(r *pb.RangeRequest) bool {
	return r.MinModRevision|r.MaxModRevision|r.MinCreateRevision|r.MaxCreateRevision != 0
}

func within(revision, least, most int64) bool {
	return revision >= least && (most == 0 || revision <= most)
}

// sortKeys uses Go's unstable sort, as etcd does, so that ties fall the same way.
func sortKeys(kvs []*entry.KeyValue, r *pb.RangeRequest) {
	compare := byKey
	switch r.SortTarget {
	case pb.RangeRequest_VERSION:
		compare = func(a, b *entry.KeyValue) int { return cmp.Compare(a.Version, b.Version) }
	case pb.RangeRequest_CREATE:
		compare = func(a, b *entry.KeyValue) int { return cmp.Compare(a.CreateRevision, b.CreateRevision) }
	case pb.RangeRequest_MOD:
		compare = func(a, b *entry.KeyValue) int { return cmp.Compare(a.ModRevision, b.ModRevision) }
	case pb.RangeRequest_VALUE:
		compare = func(a, b *entry.KeyValue) int { return bytes.Compare(a.Value.Bytes(), b.Value.Bytes()) }
	}
	switch {
	case r.SortOrder == pb.RangeRequest_DESCEND:
		slices.SortFunc(kvs, func(a, b *entry.KeyValue) int { return compare(b, a) })
	case r.SortTarget != pb.RangeRequest_KEY:
		slices.SortFunc(kvs, compare)
	}
}

// Message returns kv, whose value must be loaded, as etcd sends it. The two share their bytes.
func Message(kv *entry.KeyValue) *mvccpb.KeyValue {
	message := keyMessage(kv)
	message.Value = kv.Value.Bytes()
	return message
}

func keyMessage(kv *entry.KeyValue) *mvccpb.KeyValue {
	return &mvccpb.KeyValue{Key: kv.Key, CreateRevision: kv.CreateRevision, ModRevision: kv.ModRevision, Version: kv.Version, Lease: kv.Lease}
}

// Messages returns kvs as etcd sends them. Unless keysOnly, it loads them first.
func Messages(kvs []*entry.KeyValue, keysOnly bool, load Loader) ([]*mvccpb.KeyValue, error) {
	message := keyMessage
	if !keysOnly {
		if err := load(kvs); err != nil {
			return nil, err
		}
		message = Message
	}
	out := make([]*mvccpb.KeyValue, len(kvs))
	for i, kv := range kvs {
		out[i] = message(kv)
	}
	return out, nil
}
