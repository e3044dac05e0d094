package requestid

import (
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const withdrawnPrefix = "cairn: the call has left the queue, since it is no longer permitted: "

// Withdrawn answers a Lock or a Campaign that lost its right while it waited, and has left no key of its own.
// Clients send another copy, which may come with a new token.
func Withdrawn(reason string) error { return status.Error(codes.Unavailable, withdrawnPrefix+reason) }

// IsWithdrawn reports whether err came from Withdrawn.
func IsWithdrawn(err error) bool {
	return strings.HasPrefix(status.Convert(err).Message(), withdrawnPrefix)
}
