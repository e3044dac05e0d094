package transport

import (
	"errors"
	"io"
	"os"
	"time"
)

// silenceParts make up a stream's timeout.
const silenceParts = 4

// readWithin reads from r, and fails after timeout without a byte. It waits in parts, so that a pause of this process uses
// up only one of them. Otherwise a pause of all nodes would end every stream, and could cost a takeover.
func readWithin(timeout time.Duration, setDeadline func(time.Time) error, r io.Reader, p []byte) (n int, err error) {
	for range silenceParts {
		if err = setDeadline(time.Now().Add(timeout / silenceParts)); err != nil {
			return 0, err
		}
		if n, err = r.Read(p); n > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
	}
	return n, err
}
