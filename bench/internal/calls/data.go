package calls

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
)

// txnOpsMax is etcd's default limit.
const txnOpsMax = 128

// noise is what values are cut from. It does not compress, which is the worse case for Cairn.
var noise = func() []byte {
	b := make([]byte, 16<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b) // it cannot fail
	return b
}()

// value returns the nth value of a size.
func value(n, size int) []byte { return noise[n*7919%(len(noise)-size):][:size] }

// A set is keys that Load writes once, for the reads.
type set struct {
	name       string
	keys, size int
}

var (
	small  = set{"small", 50_000, 200}
	medium = set{"medium", 10_000, 4096}
	large  = set{"large", 8, 1 << 20}
)

func (s set) prefix() []byte   { return []byte(Prefix + s.name + "/") }
func (s set) key(n int) []byte { return fmt.Appendf(s.prefix(), "%06d", n) }

func end(prefix []byte) []byte {
	after := slices.Clone(prefix)
	after[len(after)-1]++
	return after
}

func put(key, value []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: value}}}
}

// Load writes the keys that the reads need.
func Load(ctx context.Context, conn grpc.ClientConnInterface) error {
	c := newCaller(ctx, conn)
	for _, s := range []set{small, medium, large} {
		if err := c.load(s); err != nil {
			return err
		}
	}
	return nil
}

func (c *caller) load(s set) error {
	var writers errgroup.Group
	writers.SetLimit(8)
	each := max(1, min(txnOpsMax, (1<<20)/s.size))
	for first := 0; first < s.keys; first += each {
		writers.Go(func() error {
			txn := new(pb.TxnRequest)
			for n := first; n < min(first+each, s.keys); n++ {
				txn.Success = append(txn.Success, put(s.key(n), value(n, s.size)))
			}
			_, err := c.Txn(c.ctx, txn)
			return err
		})
	}
	return writers.Wait()
}
