package loop

import (
	"os"
	"sync/atomic"
	"testing"
	"time"
)

// onTheLoop sends bytes until the reader of ours is on the loop with one, and has it call f there.
// A busy machine may keep it off for a while. The result is closed once f has returned.
func onTheLoop(t *testing.T, f func(ours *Conn)) <-chan struct{} {
	ours, theirs := pair(t)
	var found atomic.Bool
	began, ended := make(chan struct{}), make(chan struct{})
	echo(t, ours, func([]byte) {
		if ours.KeepsTurn() && !found.Swap(true) {
			close(began)
			f(ours)
			close(ended)
		}
	})
	for {
		theirs.Write([]byte{1})
		select {
		case <-began:
			return ended
		case <-time.After(time.Millisecond):
		}
	}
}

func TestAReaderThatBlocksOnTheLoopHoldsUpNobodyForLong(t *testing.T) {
	stuck := make(chan struct{})
	defer close(stuck)
	for range 3 {
		onTheLoop(t, func(*Conn) { <-stuck })
	}
	ours, theirs := pair(t)
	echo(t, ours, func([]byte) {})
	for range 10 {
		exchange(t, theirs, noise(10))
	}
}

func TestALongTurnEndsOffTheLoop(t *testing.T) {
	<-onTheLoop(t, func(ours *Conn) {
		if time.Sleep(2 * turnMax); ours.KeepsTurn() {
			t.Error("it keeps its turn")
		}
	})
}

func TestAReaderWhoseTurnsAreLongStaysOffTheLoop(t *testing.T) {
	ours, theirs := pair(t)
	var heavy atomic.Bool
	echo(t, ours, func([]byte) {
		task := ours.adopted.Load().task
		if heavy.Store(task.isHeavy()); task.isHeavy() && task.onLoop {
			t.Error("a heavy reader is on the loop")
		}
		time.Sleep(2 * heavyTurn)
	})
	for range 4 * turnsAveraged {
		exchange(t, theirs, noise(1))
		time.Sleep(time.Millisecond)
	}
	for !heavy.Load() {
		exchange(t, theirs, noise(1))
		time.Sleep(10 * time.Millisecond)
	}
}

func TestWhatIsLeftForTheEndOfARoundIsCalledOnce(t *testing.T) {
	var left, called atomic.Int64
	var clients []func()
	for range 8 {
		ours, theirs := pair(t)
		echo(t, ours, func([]byte) {
			if AfterRound(func() { called.Add(1) }) {
				left.Add(1)
			}
		})
		clients = append(clients, func() { theirs.Write([]byte{1}) })
	}
	for left.Load() < 20 {
		// While the loop is in one reader, all the others get news.
		<-onTheLoop(t, func(*Conn) {
			for _, send := range clients {
				send()
			}
		})
	}
	for called.Load() < left.Load() {
		time.Sleep(time.Millisecond)
	}
	if called := called.Load(); called > left.Load()+int64(len(clients)) {
		t.Errorf("%d calls for %d", called, left.Load())
	}
}

func TestTheLoadIsOverWhenOneThreadIsNotEnough(t *testing.T) {
	l := load{since: epoch}
	for i, c := range []struct {
		work time.Duration
		over bool
	}{{loadInterval / 2, false}, {loadInterval, true}, {3 * loadInterval, true}, {loadInterval / 2, false}} {
		l.add(c.work)
		if l.review(epoch.Add(time.Duration(i+1) * loadInterval)); l.isOver() != c.over {
			t.Errorf("with %v of work, over: %t", c.work, l.isOver())
		}
	}
}

func TestTheLoopEndsWithItsLastSocket(t *testing.T) {
	epolls := func() (n int) {
		files, _ := os.ReadDir("/proc/self/fd")
		for _, f := range files {
			if to, _ := os.Readlink("/proc/self/fd/" + f.Name()); to == "anon_inode:[eventpoll]" {
				n++
			}
		}
		return n
	}
	ours, _ := pair(t)
	if ours.Serve(func() {}); epolls() < 3 {
		t.Fatal("there is no loop")
	}
	for ours.Close(); epolls() > 1; { // which is Go's
		time.Sleep(time.Millisecond)
	}
}

func TestPollingStopsWhileOthersNeedTheCore(t *testing.T) {
	var w waiter
	now := time.Minute
	poll := func(took time.Duration) (paused bool) {
		now += took
		w.notePoll(now, took)
		return now < w.pausedUntil
	}
	for range 100 {
		if now += time.Second; poll(time.Microsecond) || poll(100*time.Millisecond) {
			t.Fatal("a rare stall has stopped it")
		}
	}
	for _, c := range []struct{ calm, pause time.Duration }{{time.Second, pollPause}, {0, 2 * pollPause}, {0, 4 * pollPause}, {time.Minute, pollPause}} {
		now += c.calm
		for polls := 0; !poll(3 * time.Millisecond); polls++ {
			if polls > 4 {
				t.Fatal("it goes on")
			}
		}
		if now += c.pause; now != w.pausedUntil || poll(time.Microsecond) {
			t.Fatalf("the pause is %v, and not %v", w.pause, c.pause)
		}
	}
}

// A busy machine may have the loop taken over meanwhile, so this tries until it has seen both answers.
func TestTheLoopIsBehindUntilItNextWaits(t *testing.T) {
	for behind := false; !behind; {
		<-onTheLoop(t, func(*Conn) {
			for began := time.Now(); time.Since(began) <= behindAfter; {
			}
			behind = IsBehind()
		})
	}
	for IsBehind() {
		time.Sleep(time.Millisecond)
	}
}
