// Package client is etcd's Go client with what it lacks. It leaves a dead node as
// soon as the cluster knows of it, and its writes are applied exactly once, however
// often they must be sent.
//
// A Client is used as a clientv3.Client is, recipes included. Reads, writes, watches
// and key leases all go on at another node, and the caller sees only a delay. A call
// goes on trying until it has an answer or its context ends. If a write's error is an
// *UnknownError, Resolve says what happened. After any other error it was not applied.
//
// A program that can only pass options to clientv3.New gets the same from DialOptions.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/internal/failover"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/auth"
)

// patience bounds a call whose context doesn't, well within an id's lifetime.
const patience = 5 * time.Minute

// senderBytesMax of a user's name fit in a call's metadata beside the token, which has the name too. An id leaves out a longer one.
const senderBytesMax = 20 << 10

var (
	// ErrTooOld means that the cluster no longer remembers that far back.
	ErrTooOld = requestid.ErrTooOld
	// ErrNotCairn means that the server would ignore ids, and apply each repeat.
	ErrNotCairn = failover.ErrNotCairn
	// ErrOtherCluster means that the endpoints no longer lead to the cluster that they first
	// led to. A Client never moves to another: close it, and make a new one.
	ErrOtherCluster = failover.ErrOtherCluster
	// ErrReadOnly means that every endpoint leads to a node that was started with --read-only.
	ErrReadOnly = failover.ErrReadOnly
)

// An ID names one write. It is text, and can be stored or given to `cairn resolve`.
// It also names the user who sends it: only that user and root may be told "never", and no other may write under it.
// If neither the configuration nor the call's metadata shows that user, as with DialOptions, add "@" and the user's name before you resolve it.
type ID string

// An UnknownError says that a write may have been applied, or may yet be.
type UnknownError struct {
	ID    ID
	Cause error
}

func (e *UnknownError) Error() string {
	return fmt.Sprintf("the outcome of request %s is unknown: %v", e.ID, e.Cause)
}

func (e *UnknownError) Unwrap() error { return e.Cause }

// GRPCStatus hides the cause's code, on which clientv3 might retry the write.
func (e *UnknownError) GRPCStatus() *status.Status { return status.New(codes.Unknown, e.Error()) }

// A Client is a clientv3.Client that fails over, and whose writes are applied at most once.
type Client struct {
	*clientv3.Client
	retrier *failover.Retrier
}

// New is clientv3.New for a Cairn cluster. Give it the addresses of at least three nodes:
// it makes no call until more than half of them have named the same cluster.
func New(config clientv3.Config) (*Client, error) { return NewFor(0, config) }

// NewFor is New for the cluster with that id, and needs only one of its nodes in order to start.
// If the cluster has ever been recovered it needs most of them, since that one might run on a copy.
func NewFor(cluster uint64, config clientv3.Config) (*Client, error) {
	return Options{Cluster: cluster}.New(config)
}

// Options say which nodes a client uses. The zero value is what New and DialOptions have.
type Options struct {
	// Cluster is the id that NewFor takes, or 0.
	Cluster uint64
	// Zone is the client's own. Nodes with that --zone are preferred while they keep up, which spares calls and events the crossing
	// between zones. A client cannot know it by itself. Give it if there are clients in every zone.
	Zone string
	// Discover has the client use every node, at its --client-advertise, and so spread onto those that are added. It needs at least two
	// endpoints. It is off because endpoints may be chosen on purpose. Turn it on if the client can reach the advertised addresses.
	// journal/671-clients-spread-and-keep-to-their-zone.md has the reasons for both.
	Discover bool
}

// New is the package's New, with these options.
func (o Options) New(config clientv3.Config) (*Client, error) {
	if o.Discover && len(config.Endpoints) < 2 {
		return nil, errors.New("cairn: Discover needs at least two endpoints")
	}
	retrier := newRetrier()
	retrier.Sender = senderOf(&config)
	config.DialOptions = retrier.DialOptions(failover.Scope(o), config.DialOptions...)
	etcd, err := clientv3.New(config)
	if err != nil {
		return nil, err
	}
	return &Client{etcd, retrier}, nil
}

// senderOf returns a function for the user that a call will be taken for, as far as config and the call show that.
// It may give config a copy of its TLS, to see which certificate a handshake chooses.
func senderOf(config *clientv3.Config) func(context.Context) string {
	var signedIn string
	if token, ok := auth.ParseToken(config.Token); ok {
		signedIn = token.Caller.Name
	} else if config.Password != "" { // or else etcd's client does not sign in
		signedIn = config.Username
	}
	var certified atomic.Value
	certified.Store("")
	if config.TLS != nil && config.TLS.GetClientCertificate != nil {
		get := config.TLS.GetClientCertificate
		config.TLS = config.TLS.Clone()
		config.TLS.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
			shown, err := get(request)
			if err == nil {
				certified.Store(nameIn(shown))
			}
			return shown, err
		}
	} else if config.TLS != nil && len(config.TLS.Certificates) > 0 {
		certified.Store(nameIn(&config.TLS.Certificates[0]))
	}
	return func(ctx context.Context) string {
		if name := cmp.Or(signedIn, failover.UserInToken(ctx), certified.Load().(string)); len(url.PathEscape(name)) <= senderBytesMax {
			return name
		}
		return ""
	}
}

func nameIn(shown *tls.Certificate) string {
	if shown != nil && len(shown.Certificate) > 0 {
		if leaf, err := x509.ParseCertificate(shown.Certificate[0]); err == nil {
			return leaf.Subject.CommonName
		}
	}
	return ""
}

// DialOptions, in a clientv3.Config, give that client all that a Client does but
// for its methods NewID and Resolve. They serve one cluster. They replace the
// connection's balancer, and leave its credentials, dialer and interceptors in force.
func DialOptions() []grpc.DialOption { return DialOptionsFor(0) }

// DialOptionsFor is to DialOptions as NewFor is to New.
func DialOptionsFor(cluster uint64) []grpc.DialOption { return Options{Cluster: cluster}.DialOptions() }

// DialOptions is the package's DialOptions, with these options.
func (o Options) DialOptions() []grpc.DialOption { return newRetrier().DialOptions(failover.Scope(o)) }

func newRetrier() *failover.Retrier {
	return &failover.Retrier{
		Patience: patience, RetryOverload: true, SignsIn: true,
		Unknown: func(id string, cause error) error { return &UnknownError{ID(id), cause} },
	}
}

// NewID returns an id for WithID. Writes need none: it is for a caller that must
// store the id first, to learn the outcome even after its own crash.
func (c *Client) NewID(ctx context.Context) (ID, error) {
	id, err := c.retrier.NewID(ctx, c.invoke)
	if err != nil {
		return "", err
	}
	return ID(requestid.WithSender(id, c.retrier.Sender(ctx))), nil
}

// WithID returns the context for the one write that id names. Making the same
// write in it again, from any client, gives the first response again.
func WithID(ctx context.Context, id ID) context.Context {
	md, _ := metadata.FromOutgoingContext(ctx)
	md = metadata.Join(md) // which is never nil
	md.Set(requestid.IDKey, string(id))
	return metadata.NewOutgoingContext(ctx, md)
}

// Resolve returns the revision at which a write was committed. It returns 0 if
// the write changed nothing, and then it never will. It fails with ErrTooOld once
// the cluster may have forgotten: after ten minutes, or a million writes.
func (c *Client) Resolve(ctx context.Context, id ID) (revision int64, err error) {
	answer := new(wrapperspb.Int64Value)
	err = c.invoke(ctx, requestid.ResolvePath, wrapperspb.String(string(id)), answer)
	return answer.Value, err
}

func (c *Client) invoke(ctx context.Context, method string, request, reply any) error {
	return c.ActiveConnection().Invoke(ctx, method, request, reply)
}
