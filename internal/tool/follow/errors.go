package follow

import (
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	startOver = "Stop the nodes, and import again into an empty prefix"
	giveRoot  = "give --user, or a certificate, with the role root"
)

// A finalError is one that trying again would not mend.
type finalError struct{ error }

func finalf(format string, args ...any) error { return finalError{fmt.Errorf(format, args...)} }

// final makes err, which may be nil, a finalError.
func final(err error) error {
	if err == nil {
		return nil
	}
	return finalError{err}
}

// A compaction is the revision before which etcd can no longer be watched.
type compaction int64

func (c compaction) Error() string {
	return fmt.Sprintf("etcd has compacted its history up to revision %d, and the cluster lacks some before that, which no other run is sending it. %s", int64(c), startOver)
}

func isFinal(err error) bool {
	if _, ok := errors.AsType[finalError](err); ok || errors.As(err, new(compaction)) {
		return true
	}
	code := codeOf(err)
	return code == codes.PermissionDenied || code == codes.Unimplemented ||
		code == codes.InvalidArgument && !errors.Is(err, rpctypes.ErrAuthOldRevision)
}

// lacksUser reports whether a call that named no user has met authentication.
func lacksUser(err error) bool {
	return errors.Is(err, rpctypes.ErrUserEmpty) || errors.Is(err, rpctypes.ErrGRPCUserEmpty)
}

func codeOf(err error) codes.Code {
	if known, ok := errors.AsType[rpctypes.EtcdError](err); ok {
		return known.Code()
	}
	return status.Code(err)
}
