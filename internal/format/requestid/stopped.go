package requestid

import (
	"fmt"
	"strings"

	"google.golang.org/grpc/codes"
)

const stoppedInfix = "; writes have stopped: "

// Stopped is Refused for a write that waited in vain because of trouble that lasts, which cause names.
func Stopped(reason error, cause string) error {
	return Refused(codes.Unavailable, fmt.Errorf("%w%s%s", reason, stoppedInfix, cause))
}

// IsStopped reports whether err came from Stopped.
func IsStopped(err error) bool { return IsRefused(err) && strings.Contains(err.Error(), stoppedInfix) }
