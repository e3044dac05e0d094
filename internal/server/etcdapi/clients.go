package etcdapi

import (
	"context"
	"net"
	"strings"

	"google.golang.org/grpc/metadata"

	"github.com/cairn-kv/cairn/internal/base/admission"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

// clientOf returns the client that an admitted gRPC call is charged to.
func clientOf(ctx context.Context) *admission.Client { return grpcserver.CallOf(ctx).Client() }

// clientFor returns the client to charge a new gRPC call to.
func (s *Frontend) clientFor(ctx context.Context) (*admission.Client, error) {
	c := connectionOf(ctx)
	if c == nil { // the call is the gateway's
		c = &connection{client: s.admission.Open(gatewayAddress(ctx)), markAuthenticated: func() {}}
		c.client.Close() // the HTTP client's own connection keeps it open
	}
	if c.refusal != nil {
		return nil, c.refusal
	}
	return s.clientOn(ctx, c), nil
}

// clientOn returns the client for a call on c. That is its user, or its address while authentication is off, or
// the anonymous client if it lacks valid credentials.
func (s *Frontend) clientOn(ctx context.Context, c *connection) *admission.Client {
	user, anonymous := s.userOf(ctx)
	if anonymous {
		return s.admission.Anonymous()
	}
	c.markAuthenticated()
	if user == "" {
		return c.client
	}
	return s.admission.User(user)
}

// userOfCall implements Frontend.userOf for a node.
func (s *Server) userOfCall(ctx context.Context) (name string, anonymous bool) {
	state := s.history.Current()
	if state == nil {
		return "", false
	}
	caller, refusal := s.checkAccess(ctx, state, anyUser)
	return caller.Name, refusal != auth.Allowed
}

// callerOf implements admission.Config.CallerOf. It returns the address that a call arrived from, followed by the
// address and the port of the original caller. Those differ if a proxy has named its own caller in the metadata.
// The claim is not verified, because it only subdivides the share of the first address, so a false one gains
// nothing.
func callerOf(ctx context.Context) []string {
	address, port := originOf(ctx)
	if claims := metadata.ValueFromIncomingContext(ctx, extension.CallerKey); len(claims) > 0 {
		claimedAddress, claimedPort, _ := strings.Cut(claims[0], " ")
		return []string{address, claimedAddress, claimedPort}
	}
	return []string{address, address, port}
}

// CallerClaim returns the value of extension.CallerKey with which to forward a call.
func CallerClaim(ctx context.Context) string {
	address, port := originOf(ctx)
	return address + " " + port
}

// originOf returns where a call arrived from. The gateway's calls from one address count as one connection.
func originOf(ctx context.Context) (address, port string) {
	if c := connectionOf(ctx); c != nil {
		return c.address, c.port
	}
	return gatewayAddress(ctx), ""
}

// gatewayAddress returns the address of the gateway's HTTP client. The gateway appends it to X-Forwarded-For, so
// only the last entry there can be trusted.
func gatewayAddress(ctx context.Context) string {
	chain := strings.Join(metadata.ValueFromIncomingContext(ctx, "x-forwarded-for"), ", ")
	return admission.AddressOf(net.ParseIP(chain[strings.LastIndex(chain, " ")+1:]))
}
