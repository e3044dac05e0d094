package quota

import (
	"errors"
	"net"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// In a container, the machine's cores may be many times the node's.
func TestSlowWorkGetsHalfTheCoresThatTheProcessMayUse(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	if cores := NewLedger(Limits{}).queues[Hashing].size; cores != 1 {
		t.Errorf("%d of 2 cores", cores)
	}
}

func TestGreedyClientsLeaveRoomForAModestOne(t *testing.T) {
	l := NewLedger(Limits{Bytes: 64 << 20})
	for i := range 100 {
		for greedy := l.Open(strconv.Itoa(i)); greedy.Take(Bytes, 1<<10) == nil; {
		}
	}
	modest := l.User("modest")
	if err := errors.Join(modest.Take(Bytes, 1<<10), modest.Take(Bytes, 1<<10)); err != nil {
		t.Error(err)
	}
}

func TestAClientWaitsBehindItsOwnWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := NewLedger(Limits{})
		var running atomic.Int32
		for range 10 {
			go l.User("greedy").Do(t.Context(), Renewing, 10*operationsMax, func() error {
				running.Add(1)
				<-t.Context().Done()
				return nil
			})
		}
		synctest.Wait()
		if err := l.User("modest").Do(t.Context(), Renewing, 100, func() error { return nil }); err != nil || running.Load() != 1 {
			t.Errorf("%v, with %d running", err, running.Load())
		}
	})
}

func TestAMachineCannotPassForManyByItsIPv6Addresses(t *testing.T) {
	same := func(a, b string) bool { return AddressOf(net.ParseIP(a)) == AddressOf(net.ParseIP(b)) }
	if !same("2001:db8::1", "2001:db8::2") || same("2001:db8:0:1::1", "2001:db8::1") || same("10.0.0.1", "10.0.0.2") {
		t.Error("addresses are grouped wrongly")
	}
}

type closer func()

func (c closer) Close() error { c(); return nil }

func TestTheOldestConnectionOfTheBusiestAddressMakesWay(t *testing.T) {
	var p Pending
	var closed []string
	add := func(name string) func() { return p.Add(name[:1], closer(func() { closed = append(closed, name) })) }
	add("a1")
	trusted := add("b1")
	add("b2")
	add("b3")
	trusted()
	trusted()
	if !p.Evict("a") || p.EvictFrom("c") || !p.EvictFrom("a") || p.Len() != 1 || !slices.Equal(closed, []string{"b2", "a1"}) {
		t.Errorf("closed %v, and %d are left", closed, p.Len())
	}
}

func TestAnAnonymousAccountHasItsLimitEvenInALedgerOfItsOwn(t *testing.T) {
	const limit, part = 16 << 10, 1 << 10
	a, taken := NewAnonymousLedger(Limits{Bytes: limit}).Open("spare"), int64(0)
	for ; a.TakeMore(Bytes, part, taken) == nil; taken += part {
		if taken > limit {
			t.Fatalf("it holds %d bytes", taken)
		}
	}
}
