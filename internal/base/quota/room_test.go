package quota

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestResponsesGetRoomInTurnThoughTheirRequestsFillTheShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 1000
		l := NewLedger(Limits{Bytes: limit})
		a := l.User("a")
		a.Force(Bytes, a.Share(Bytes))
		var all sync.WaitGroup
		for range 50 {
			all.Go(func() {
				room := a.Room()
				defer room.Release()
				if err := room.Await(t.Context(), 600, 2*time.Second, nil); err != nil { // the line takes far longer, but moves
					t.Error(err)
				}
				if held := l.Usage()[Bytes].Held; held != a.Share(Bytes)+600 {
					t.Errorf("%d bytes are held", held)
				}
				if !l.User("b").HasRoom(Bytes, 10) {
					t.Error("another client has no room")
				}
				time.Sleep(time.Second)
			})
		}
		if all.Wait(); l.Usage()[Bytes].Held != a.Share(Bytes) {
			t.Errorf("afterwards: %+v", l.Usage()[Bytes])
		}
	})
}

func TestResponsesThatAreNotReadAreBoundedAndLeaveRoomForRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 1 << 30
		l := NewLedger(Limits{Bytes: limit})
		for _, name := range []string{"a", "b", "c", "d", "e", "f"} {
			a := l.User(name)
			for room := a.Room(); room.Await(t.Context(), limit/5, time.Second, nil) == nil; room = a.Room() {
			}
			if err := a.Take(Bytes, 1); err != nil {
				t.Errorf("a request of %s: %v", name, err)
			}
		}
		if u := l.Usage()[Bytes]; u.Held > limit+limit*3/4 || u.Refusals != 6 {
			t.Errorf("%+v", u)
		}
	})
}

func TestAConnectionThatHasStoppedReadingKeepsItsClientsOthersWaitingOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, patience = 1 << 30, 20 * time.Second
		l := NewLedger(Limits{Bytes: limit})
		a := l.User("a")
		var paused sync.WaitGroup
		for range 30 {
			paused.Go(func() { _ = new(a.Room()).Await(t.Context(), limit/10, patience, "paused") }) // most find no room
		}
		synctest.Wait()
		for i := range 3 {
			began, room := time.Now(), a.Room()
			if err := room.Await(t.Context(), limit/10, patience, "other"); err != nil || time.Since(began) > overdraftStuckAfter || i > 0 && time.Since(began) > 0 {
				t.Errorf("response %d got %v after %v", i, err, time.Since(began))
			}
			room.Release()
		}
		if paused.Wait(); l.Usage()[Bytes].Held > limit*6/10 {
			t.Errorf("the paused one holds %+v", l.Usage()[Bytes])
		}
	})
}

// Five of these responses fit in the client's share, and leave room. Six would have its next request refused.
func TestResponsesThatComeAtOnceDoNotShutOutTheirClientsRequests(t *testing.T) {
	const responseBytes = 1<<20 + 100
	a := NewLedger(Limits{Bytes: 8 << 20}).Open("a")
	a.Force(Bytes, 4*responseBytes)
	var callers sync.WaitGroup
	for i := range 8 {
		callers.Go(func() {
			for range 20_000 {
				room, release := a.Room(), func() {}
				if i%2 == 0 {
					room.TryGrow(responseBytes)
				} else if giveBack, err := a.Borrow(responseBytes, false); err == nil {
					release = giveBack
				}
				err := a.Take(Bytes, 100)
				room.Release()
				if release(); err != nil {
					t.Error(err)
					return
				}
				a.Release(Bytes, 100)
			}
		})
	}
	callers.Wait()
}
