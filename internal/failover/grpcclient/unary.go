package grpcclient

import (
	"context"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// A Call is a unary call. One that is started needs no goroutine to wait for it.
type Call struct{ s stream }

// A Payer is asked before memory is taken for a unary call's large response. It must not wait: the goroutine that reads the whole connection asks.
type Payer interface{ TryKeep(bytes int64) bool }

// PaidBy is the option that gives a unary call a Payer.
type PaidBy struct {
	grpc.EmptyCallOption
	Payer
}

// SetPayer may precede Start.
func (call *Call) SetPayer(p Payer) { call.s.payer = p }

// Invoke implements grpc.ClientConnInterface. Its one option is PaidBy.
func (c *Conn) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	if err := ctx.Err(); err != nil {
		return status.FromContextError(err).Err()
	}
	encoded, err := encode(request)
	if err != nil {
		return err
	}
	call := new(Call)
	for _, option := range options {
		if by, ok := option.(PaidBy); ok {
			call.SetPayer(by.Payer)
		}
	}
	call.init(ctx, c)
	fields := call.s.appendFields(make([]string, 0, fieldsUsual), ctx, method)
	c.mu.Lock()
	if err = c.register(&call.s, fields); err == nil {
		call.s.send(ctx, *encoded)
	}
	c.mu.Unlock()
	if putBuffer(encoded); err != nil {
		return err
	}
	return call.Await(ctx, reply)
}

func (call *Call) init(ctx context.Context, c *Conn) {
	s := &call.s
	s.conn, s.oneRequest, s.unary, s.waiting, s.readable = c, true, true, true, make(chan struct{}, 1)
	s.deadline, _ = ctx.Deadline()
}

// Start sends a request, unless that would have to wait. It takes only ctx's metadata and deadline. If it reports true, the
// tag goes to the connection's function when the node ends the call, and the caller must Await it, or Close it.
func (call *Call) Start(ctx context.Context, c *Conn, method string, request, tag any) bool {
	encoded, err := encode(request)
	if err != nil {
		return false
	}
	defer putBuffer(encoded)
	call.init(ctx, c)
	call.s.tag = tag
	fields := call.s.appendFields(make([]string, 0, fieldsUsual), ctx, method)
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.takesAtOnce(len(*encoded)) || c.register(&call.s, fields) != nil {
		return false
	}
	return call.s.send(ctx, *encoded)
}

// Response returns the encoded response of a call that has succeeded, which is good until Await or Close.
func (call *Call) Response() (encoded []byte, ok bool) {
	s := &call.s
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err != io.EOF || len(s.inbox) != 1 {
		return nil, false
	}
	return *s.inbox[0], true
}

// Failure returns the error of a call that has failed, or else nil or io.EOF.
func (call *Call) Failure() error {
	call.s.mu.Lock()
	defer call.s.mu.Unlock()
	return call.s.err
}

// Await waits for the call to end, and ends it if ctx does first.
func (call *Call) Await(ctx context.Context, reply any) error {
	s := &call.s
	select {
	case <-s.readable:
	case <-ctx.Done():
		s.abandon(ctx)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	defer clear(s.inbox) // a caller may keep the Call for long
	switch {
	case s.err != io.EOF:
		return s.err
	case len(s.inbox) != 1:
		return status.Errorf(codes.Internal, "cairn: a unary call has %d responses", len(s.inbox))
	}
	return decode(s.inbox[0], reply)
}

// Close takes the place of Await, for a caller that wants no more of the call.
func (call *Call) Close() {
	s := &call.s
	s.end(context.Canceled, true)
	for _, response := range s.inbox { // nothing adds to that any more
		putBuffer(response)
	}
	clear(s.inbox)
}
