package store

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// putValue is the number of that field of a PutRequest.
const putValue = 2

// An appender appends what takes the place of some bytes.
type appender func(b, old []byte) []byte

// A txnRewriter copies an encoded transaction, which must be well formed, and gives its puts other values.
// It has a function for those of each outermost branch. They are not given the empty ones.
type txnRewriter struct{ success, failure appender }

func (w txnRewriter) appendTxn(b, txn []byte) []byte {
	return appendFields(b, txn, func(field protowire.Number) appender {
		switch field {
		case txnSuccess:
			return w.success.inOp
		case txnFailure:
			return w.failure.inOp
		}
		return nil
	})
}

// inOp is the appender for a RequestOp, given the one for its values.
func (value appender) inOp(b, op []byte) []byte {
	return appendFields(b, op, func(field protowire.Number) appender {
		switch field {
		case opPut:
			return value.inPut
		case opTxn:
			return txnRewriter{value, value}.appendTxn
		}
		return nil
	})
}

func (value appender) inPut(b, put []byte) []byte {
	return appendFields(b, put, func(field protowire.Number) appender {
		if field == putValue {
			return value
		}
		return nil
	})
}

// appendFields copies a message, but for the fields of bytes that are not empty and have an appender.
func appendFields(b, message []byte, appenderFor func(protowire.Number) appender) []byte {
	for len(message) > 0 {
		number, kind, n := protowire.ConsumeField(message)
		if n < 0 {
			return append(b, message...)
		}
		field := message[:n]
		message = message[n:]
		_, _, tagBytes := protowire.ConsumeTag(field)
		old, _ := protowire.ConsumeBytes(field[tagBytes:])
		rewrite := appenderFor(number)
		if rewrite == nil || kind != protowire.BytesType || len(old) == 0 {
			b = append(b, field...)
			continue
		}
		// The new length mostly takes as many bytes as the old, so that nothing has to move.
		lengthAt, start := len(b)+tagBytes, len(b)+n-len(old)
		b = rewrite(append(b, field[:n-len(old)]...), old)
		var length [binary.MaxVarintLen64]byte
		b = slices.Replace(b, lengthAt, start, binary.AppendUvarint(length[:0], uint64(len(b)-start))...)
	}
	return b
}
