package store

import (
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/test/known"
)

// scanned returns what a Scan makes of a transaction, among many small values and one large one.
func scanned(txn *pb.TxnRequest) Ranges {
	const stepKeys = 10
	l := newLeader()
	l.load(manyKeys(10*stepKeys, []byte("small"), 0))
	l.do(put("large", strings.Repeat("v", 1000)))
	scan := l.NewScan(&Command{Kind: KindTxn, Txn: txn}, stepKeys)
	if scan == nil {
		return RangesUnknown
	}
	scan.Run(txn)
	return scan.In(l.State, txn, stepKeys)
}

func ifAllValues(result pb.Compare_CompareResult, value string) *pb.TxnRequest {
	txn := put("key", "").Txn
	txn.Compare = []*pb.Compare{{Key: []byte{0}, RangeEnd: []byte{0}, Target: pb.Compare_VALUE, Result: result, TargetUnion: &pb.Compare_Value{Value: []byte(value)}}}
	return txn
}

func TestAScanGoesPastALargeValueWhoseSizeSettlesTheCompare(t *testing.T) {
	if got := scanned(ifAllValues(pb.Compare_NOT_EQUAL, "other")); got != RangesHold {
		t.Errorf("the scan gives %d", got)
	}
}

func TestNoCompareOfALargeRangeIsLeftForTheLogToWaitFor(t *testing.T) {
	known.Bug(t, "watches-W3", "the log waits for")
	nested := &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: ifAllValues(pb.Compare_NOT_EQUAL, "other")}}
	many := ifAllValues(pb.Compare_NOT_EQUAL, "other")
	for range scannedComparesMax {
		many.Compare = append(many.Compare, many.Compare[0])
	}
	for name, txn := range map[string]*pb.TxnRequest{
		"a compare by order": ifAllValues(pb.Compare_GREATER, "a"), "a nested compare": {Success: []*pb.RequestOp{nested}}, "many compares": many,
	} {
		if scanned(txn) == RangesUnknown {
			t.Error("the log waits for", name)
		}
	}
}
