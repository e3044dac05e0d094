package auth

import (
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// A Refusal is why a caller was turned away, or a Change not made. Its values are stored.
type Refusal uint8

// The refusals.
const (
	Allowed Refusal = iota // not a refusal
	UserEmpty
	InvalidToken
	PermissionDenied
	UserNotFound
	UserExists
	RoleEmpty
	RoleNotFound
	RoleExists
	RoleNotGranted
	PermissionNotGiven
	PermissionNotGranted
	RootUserMissing
	RootRoleMissing
	InvalidManagement
	NoPassword
	Refusals // their number
	// Stranger is the client port's own, and is never stored or sent to a peer.
	Stranger
)

var refusalErrors = [...]error{
	UserEmpty:            rpctypes.ErrGRPCUserEmpty,
	InvalidToken:         rpctypes.ErrGRPCInvalidAuthToken,
	PermissionDenied:     rpctypes.ErrGRPCPermissionDenied,
	UserNotFound:         rpctypes.ErrGRPCUserNotFound,
	UserExists:           rpctypes.ErrGRPCUserAlreadyExist,
	RoleEmpty:            rpctypes.ErrGRPCRoleEmpty,
	RoleNotFound:         rpctypes.ErrGRPCRoleNotFound,
	RoleExists:           rpctypes.ErrGRPCRoleAlreadyExist,
	RoleNotGranted:       rpctypes.ErrGRPCRoleNotGranted,
	PermissionNotGiven:   rpctypes.ErrGRPCPermissionNotGiven,
	PermissionNotGranted: rpctypes.ErrGRPCPermissionNotGranted,
	RootUserMissing:      rpctypes.ErrGRPCRootUserNotExist,
	RootRoleMissing:      rpctypes.ErrGRPCRootRoleNotExist,
	InvalidManagement:    rpctypes.ErrGRPCInvalidAuthMgmt,
	NoPassword:           status.Error(codes.Unknown, "auth: authentication failed, password was given for no password user"),
	Stranger: status.Error(codes.Unauthenticated, "cairn: authentication is off and this port is open to other machines, so callers without credentials are refused: "+
		"on a node's machine, over 127.0.0.1, run `etcdctl user add root`, `etcdctl user grant-role root root` and `etcdctl auth enable`, and then sign in; "+
		"or give this node or proxy --trusted-ca-file to admit clients by certificate, or --insecure-listen to admit anyone"),
}

// Err returns the error that etcd gives its client, or nil if r is Allowed.
func (r Refusal) Err() error { return refusalErrors[r] }

// A Denial is the stage at which a caller was turned away, for an operator's count.
type Denial string

// The denials.
const (
	DeniedHandshake  Denial = "handshake" // TLS failed, or the certificate would not do
	DeniedPassword   Denial = "password"
	DeniedIdentity   Denial = "identity" // no user was named, or the token is no good
	DeniedPermission Denial = "permission"
)

// Denials lists them all.
var Denials = []Denial{DeniedHandshake, DeniedPassword, DeniedIdentity, DeniedPermission}

// Stage returns the Denial that a caller's refusal counts as.
func (r Refusal) Stage() Denial {
	if r == UserEmpty || r == InvalidToken || r == Stranger {
		return DeniedIdentity
	}
	return DeniedPermission
}
