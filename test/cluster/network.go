package cluster

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// Cut silently holds up all that one node sends to another, until Heal. Nodes
// send only on connections that they dialled, so the other way still works.
func (c *Cluster) Cut(from, to *Node) {
	if !c.config.Proxies {
		panic("cluster: partitions need Config.Proxies")
	}
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	if c.network.cuts == nil {
		c.network.cuts, c.network.healed = map[link]bool{}, make(chan struct{})
	}
	c.network.cuts[link{from, to}] = true
}

// Isolate cuts the given nodes off from all others, both ways. Clients and the
// bucket can still reach them.
func (c *Cluster) Isolate(side ...*Node) {
	for _, inside := range side {
		for _, outside := range c.Others(side...) {
			c.Cut(inside, outside)
			c.Cut(outside, inside)
		}
	}
}

// clients stands for whoever calls the address that RelayClients returns.
var clients = new(Node)

// RelayClients returns another client address for a node, at which CutClients can cut it off.
func (c *Cluster) RelayClients(to *Node) (address string, err error) {
	listener, err := c.network.listen("127.0.0.1:0", func(dialled net.Conn) {
		c.network.relay(dialled, to.ClientAddress, func() *Node { return clients }, to)
	})
	if err != nil {
		return "", err
	}
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	c.network.clientListeners = append(c.network.clientListeners, listener)
	return listener.Addr().String(), nil
}

// CutClients silently holds up all that passes between a node and the callers of
// its RelayClients address, until Heal. Its peers notice nothing.
func (c *Cluster) CutClients(n *Node) { c.Cut(clients, n) }

// LimitPeers makes each stream between two nodes as slow as that, or with 0 fast again.
func (c *Cluster) LimitPeers(bytesPerSecond int64) {
	if !c.config.Proxies {
		panic("cluster: slow links need Config.Proxies")
	}
	c.network.bytesPerSecond.Store(bytesPerSecond)
}

// LimitLink is LimitPeers for the stream from one node to another.
func (c *Cluster) LimitLink(from, to *Node, bytesPerSecond int64) {
	c.network.linkLimits.Store(link{from, to}, bytesPerSecond)
}

// Heal ends every cut. As with TCP, what was held up arrives late.
func (c *Cluster) Heal() { c.network.heal() }

type link struct{ from, to *Node }

// network is the state of the links between nodes.
type network struct {
	relays         sync.WaitGroup
	bytesPerSecond atomic.Int64 // 0 is no limit
	linkLimits     sync.Map     // of link to int64, in place of bytesPerSecond

	mu              sync.Mutex // guards what follows
	clientListeners []net.Listener
	cuts            map[link]bool
	healed          chan struct{} // closed when cuts is next emptied
}

func (n *network) heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.cuts != nil {
		close(n.healed)
		n.cuts = nil
	}
}

// close waits for the relays, which end once their nodes have.
func (n *network) close() {
	n.heal()
	for _, listener := range n.clientListeners {
		listener.Close()
	}
	n.relays.Wait()
}

// pass returns when a link is not cut. Finding a dialler is slow, so it asks
// only while there are cuts.
func (n *network) pass(from func() *Node, to *Node) {
	n.mu.Lock()
	whole := n.cuts == nil
	n.mu.Unlock()
	if whole {
		return
	}
	l := link{from(), to}
	n.mu.Lock()
	// A dialler that can't be found has died, and might have been cut off.
	cut, healed := n.cuts[l] || n.cuts != nil && l.from == nil, n.healed
	n.mu.Unlock()
	if cut {
		<-healed
	}
}

// limit returns a link's speed. Like pass, it finds the dialler only if it must.
func (n *network) limit(from func() *Node, to *Node) int64 {
	for l, limit := range n.linkLimits.Range {
		if l.(link).to == to && l.(link).from == from() {
			return limit.(int64)
		}
	}
	return n.bytesPerSecond.Load()
}

// proxy relays connections to a node's peer port until the listener is closed.
// That happens when the node exits, so that its address refuses as its own would.
func (c *Cluster) proxy(to *Node) (net.Listener, error) {
	return c.network.listen(to.proxyAddress, func(dialled net.Conn) {
		from := sync.OnceValue(func() *Node { return c.dialler(dialled) })
		c.network.relays.Go(func() { from() }) // while it is still there
		c.network.relay(dialled, to.PeerAddress, from, to)
	})
}

func (n *network) listen(address string, serve func(net.Conn)) (net.Listener, error) {
	// A child that is being started holds a copy of every socket until it executes its command. So
	// the listener that was closed at this address a moment ago may still be open.
	ctx, cancel := context.WithTimeout(context.Background(), attemptTimeout)
	defer cancel()
	var listener net.Listener
	err := Await(ctx, address+" to be free", func(context.Context) (err error) {
		listener, err = net.Listen("tcp", address)
		return err
	})
	if err != nil {
		return nil, err
	}
	n.relays.Go(func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			n.relays.Go(func() { serve(conn) })
		}
	})
	return listener, nil
}

func (n *network) relay(dialled net.Conn, address string, from func() *Node, to *Node) {
	defer dialled.Close()
	n.pass(from, to)
	target, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	n.relays.Go(func() { n.pump(target, dialled, from, to) })
	n.pump(dialled, target, from, to)
}

// pump copies src to dst, and then closes both. Even the close must pass.
func (n *network) pump(dst, src net.Conn, from func() *Node, to *Node) {
	defer dst.Close()
	defer src.Close()
	buffer := make([]byte, 256<<10)
	for {
		turn, limit := buffer, n.limit(from, to)
		if limit > 0 {
			turn = buffer[:min(1+limit/100, int64(len(buffer)))]
		}
		read, err := src.Read(turn)
		if limit > 0 {
			time.Sleep(time.Second * time.Duration(read) / time.Duration(limit))
		}
		n.pass(from, to)
		if err != nil {
			return
		}
		if _, err := dst.Write(buffer[:read]); err != nil {
			return
		}
	}
}

// lookups bounds the searches of the kernel's table of sockets that run at once. They can starve the
// relays on a busy machine. The nodes then dial again, and each new connection starts another search.
var lookups = make(chan struct{}, 8)

// dialler returns the node whose process holds conn's other end, or nil.
func (c *Cluster) dialler(conn net.Conn) *Node {
	// The kernel's table can skip a row when it changes under a reader.
	const attempts = 3
	for range attempts {
		socket := farSocket(conn)
		for _, n := range c.Nodes() {
			if socket != "" && n.Running() && hasOpen(n.PID(), socket) {
				return n
			}
		}
	}
	return nil
}

// farSocket returns the name under /proc of conn's other end, or "".
func farSocket(conn net.Conn) string {
	local, remote := conn.LocalAddr().(*net.TCPAddr), conn.RemoteAddr().(*net.TCPAddr)
	if inode := askForInode(remote, local); inode != 0 {
		return fmt.Sprintf("socket:[%d]", inode)
	}
	if kernelAnswers() {
		return "" // it has been closed
	}
	lookups <- struct{}{}
	defer func() { <-lookups }()
	table, err := os.Open("/proc/net/tcp")
	if err != nil {
		return ""
	}
	defer table.Close()
	far, near := fmt.Sprintf(":%04X", remote.Port), fmt.Sprintf(":%04X", local.Port)
	const localColumn, remoteColumn, inodeColumn = 1, 2, 9
	for rows := bufio.NewScanner(table); rows.Scan(); {
		if !bytes.Contains(rows.Bytes(), []byte(far)) {
			continue
		}
		row := strings.Fields(rows.Text())
		if strings.HasSuffix(row[localColumn], far) && strings.HasSuffix(row[remoteColumn], near) {
			return "socket:[" + row[inodeColumn] + "]"
		}
	}
	return ""
}

func hasOpen(pid int, file string) bool {
	descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	for _, descriptor := range descriptors {
		if target, _ := os.Readlink(descriptor); target == file {
			return true
		}
	}
	return false
}
