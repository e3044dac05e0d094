package extension

import (
	"time"

	"google.golang.org/protobuf/proto"
)

// The TTL in the answer to a renewal is true if that arrives within its allowance of when the request was sent.
const (
	// UsualAllowance is that of an answer which names none.
	UsualAllowance = 500 * time.Millisecond
	allowanceField = 4001
)

// SetAllowance names an answer's allowance, in a field that etcd's message lacks.
func SetAllowance(answer proto.Message, allowance time.Duration) {
	var field []byte
	if allowance != UsualAllowance {
		field = encodeField(allowanceField, uint64(allowance.Milliseconds()))
	}
	answer.ProtoReflect().SetUnknown(field)
}

// AllowanceOf returns an answer's allowance.
func AllowanceOf(answer proto.Message) time.Duration {
	if milliseconds, named := decodeField(answer, allowanceField); named {
		return time.Duration(milliseconds) * time.Millisecond
	}
	return UsualAllowance
}
