package frontend

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// At most explainingMax clients at once are told why they are turned away, each within explainTimeout.
	explainingMax  = 16
	explainTimeout = time.Second
)

// A Gate says whether a new client may come in and, if not, whether there is a reason to give it.
type Gate func() (open bool, reason string)

// A port is a listener for clients on one or more addresses.
type port struct {
	*handoff
	listeners  []net.Listener
	tls        *tls.Config
	gate       Gate
	explaining chan struct{} // has an element for each
	tasks      sync.WaitGroup
}

// Listen opens each address of a list with commas, and returns one listener for them all. open is for those
// of TCP. Its Addr is the first that other machines may reach, or else the first of TCP, or else the first. A nil gate is always open.
func Listen(addresses string, open func(address string) (net.Listener, error), secure *tls.Config, gate Gate) (net.Listener, error) {
	p := &port{handoff: newHandoff(nil), tls: secure, gate: gate, explaining: make(chan struct{}, explainingMax)}
	for address := range strings.SplitSeq(addresses, ",") {
		listen := open
		if path, isUnix := strings.CutPrefix(address, "unix://"); isUnix {
			listen, address = listenUnix, path
		}
		l, err := listen(address)
		if err != nil {
			p.Close()
			return nil, err
		}
		p.listeners = append(p.listeners, l)
	}
	best := slices.IndexFunc(p.listeners, func(l net.Listener) bool { return isPublic(l.Addr()) })
	if best < 0 {
		best = slices.IndexFunc(p.listeners, func(l net.Listener) bool { return l.Addr().Network() == "tcp" })
	}
	p.addr = p.listeners[max(best, 0)].Addr()
	for _, l := range p.listeners {
		p.tasks.Go(func() { p.accept(l) })
	}
	return p, nil
}

func (p *port) Close() error {
	p.handoff.Close()
	for _, l := range p.listeners {
		l.Close()
	}
	p.tasks.Wait()
	return nil
}

func (p *port) accept(l net.Listener) {
	defer p.handoff.Close()
	for {
		switch conn, err := l.Accept(); {
		case err == nil:
			p.admit(conn)
		case errors.Is(err, net.ErrClosed):
			return
		default:
			time.Sleep(acceptPause)
		}
	}
}

func (p *port) admit(conn net.Conn) {
	open, reason := true, ""
	if p.gate != nil {
		open, reason = p.gate()
	}
	if open {
		p.give(conn)
		return
	}
	if reason != "" {
		select {
		case p.explaining <- struct{}{}:
			p.tasks.Go(func() {
				p.explain(conn.(tcpConn), NotServing+reason)
				conn.Close()
				<-p.explaining
			})
			return
		default:
		}
	}
	conn.Close()
}

// explain tells a client why it is turned away. Errors are ignored: the connection is about to be closed.
//
// A gRPC client must never see this connection work, or it would send a share of its calls here and not to
// the healthy nodes. So in place of HTTP/2's greeting it gets a header whose name, which is invalid, is the
// reason. That fails the connection, and Go's gRPC quotes the name to a caller that has no other node.
func (p *port) explain(socket tcpConn, reason string) {
	defer time.AfterFunc(explainTimeout, func() { socket.Close() }).Stop()
	var (
		conn    net.Conn = socket
		isHTTP2 bool
		err     error
	)
	if p.tls == nil {
		isHTTP2, err = speaksHTTP2(socket)
	} else {
		conn, isHTTP2, err = peek(tls.Server(socket, p.tls))
	}
	if err != nil {
		return
	}
	if isHTTP2 {
		var block bytes.Buffer
		_ = hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: reason})
		_ = http2.NewFramer(conn, nil).WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndHeaders: true})
	} else {
		body, _ := json.Marshal(map[string]string{"health": "false", "reason": reason})
		fmt.Fprintf(conn, "HTTP/1.1 503 Service Unavailable\r\nContent-Type: application/json\r\nContent-Length: %d\r\nConnection: close\r\n\r\n%s", len(body), body)
	}
	_, _ = io.Copy(io.Discard, conn) // closing with a request unread could reset the connection, and lose the answer
}

// NotServing begins the error of a node that is starting or catching up.
const NotServing = "cairn: this node cannot serve yet: "
