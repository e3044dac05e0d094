package bucket

import "errors"

// ErrStalled says that a request was given up because it had long moved no byte. Its outcome is unknown.
var ErrStalled = errors.New("the connection stalled")
