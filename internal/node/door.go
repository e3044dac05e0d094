package node

import (
	"net"
	"time"

	"github.com/cairn-kv/cairn/internal/history"
)

// A door lets in doorBatch clients in each doorTick at most. After a failover
// thousands come at once, and writes would queue behind all their greetings.
const (
	doorBatch = 4
	doorTick  = time.Millisecond
)

// A door is the clients' listener. Until the node has a state it hangs up on
// them, so that they go to a node that has, rather than wait out a rebuild. When
// a takeover is held up nobody can do better, and it lets them in to hear that.
type door struct {
	net.Listener
	role    role
	history *history.History

	batchBegan time.Time
	batched    int
}

func (d *door) Accept() (net.Conn, error) {
	if d.batched++; d.batched > doorBatch {
		time.Sleep(doorTick - time.Since(d.batchBegan))
		d.batchBegan, d.batched = time.Now(), 1
	}
	for {
		conn, err := d.Listener.Accept()
		if err != nil || d.isOpen() {
			return conn, err
		}
		conn.Close()
	}
}

func (d *door) isOpen() bool {
	if d.history.Current() != nil {
		return true
	}
	select {
	case <-d.role.Leaderless(): // as it also is while the node restores
		return d.role.Status().WaitingFor != ""
	default:
		return false
	}
}
