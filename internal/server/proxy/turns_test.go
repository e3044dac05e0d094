package proxy

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
)

func TestAStreamWaitsForMemoryBehindOnlyOneOfAnotherConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, crowd = 1 << 20, 1000 // one response takes it all
		m, served := newStreamMemory(limit), make(chan *outbox, crowd+1)
		account := m.ledger.Open("a")
		connect := func() context.Context {
			conn, _ := net.Pipe()
			return noteConnection(t.Context(), conn)
		}
		ask := func(ctx context.Context) *outbox {
			o := &outbox{memory: m, account: account}
			go func() {
				if o.awaitRoom(ctx, limit) == nil {
					o.paid = limit
					served <- o
				}
			}()
			synctest.Wait()
			return o
		}
		crowded := connect()
		for range crowd {
			ask(crowded)
		}
		leaving, leave := context.WithCancel(connect())
		ask(leaving)
		other := ask(connect())
		leave()
		ahead := 0
		for o := <-served; o != other; o = <-served {
			ahead++
			o.forget()
		}
		if ahead > 2 { // the one that had the room, and the first that waited
			t.Errorf("it waited behind %d streams", ahead)
		}
	})
}
