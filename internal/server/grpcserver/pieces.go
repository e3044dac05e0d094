package grpcserver

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	// hugeMessageBytes is where a response is no longer encoded into one buffer. One can
	// hold all of a store's values, and a node has no memory to spare for a copy of them.
	hugeMessageBytes = 16 << 20
	// sharedFieldBytes is where a field takes less memory as a piece than as a copy, by
	// enough to pay for the slower encoding.
	sharedFieldBytes = 2 << 10
)

// pieces is an encoded message that shares its long fields with the original. Protobuf
// lets fields come in any order, so those come after the others.
type pieces struct {
	done [][]byte
	open []byte // the piece that is being made
}

// encodeInPieces needs the sizes that proto.Size has just cached in m.
func encodeInPieces(m proto.Message) ([][]byte, error) {
	var p pieces
	err := p.addMessage(m.ProtoReflect())
	return append(p.done, p.open), err
}

var withCachedSizes = proto.MarshalOptions{UseCachedSize: true}

func (p *pieces) addMessage(m protoreflect.Message) (err error) {
	short := m.New()
	short.SetUnknown(m.GetUnknown())
	var long []protoreflect.FieldDescriptor
	m.Range(func(f protoreflect.FieldDescriptor, v protoreflect.Value) bool {
		if f.Kind() == protoreflect.MessageKind && !f.IsMap() || f.Kind() == protoreflect.BytesKind && !f.IsList() && len(v.Bytes()) >= sharedFieldBytes {
			long = append(long, f)
		} else {
			short.Set(f, v)
		}
		return true
	})
	p.open, err = proto.MarshalOptions{}.MarshalAppend(p.open, short.Interface())
	for _, f := range long {
		switch v := m.Get(f); {
		case f.IsList():
			for i := 0; i < v.List().Len() && err == nil; i++ {
				err = p.addField(f, v.List().Get(i))
			}
		case err == nil:
			err = p.addField(f, v)
		}
	}
	return err
}

func (p *pieces) addField(f protoreflect.FieldDescriptor, v protoreflect.Value) (err error) {
	p.open = protowire.AppendTag(p.open, f.Number(), protowire.BytesType)
	if f.Kind() == protoreflect.BytesKind {
		p.done = append(p.done, protowire.AppendVarint(p.open, uint64(len(v.Bytes()))), v.Bytes())
		p.open = nil
		return nil
	}
	size := withCachedSizes.Size(v.Message().Interface())
	p.open = protowire.AppendVarint(p.open, uint64(size))
	if size >= sharedFieldBytes {
		return p.addMessage(v.Message())
	}
	// A piece that grew without end would be copied again and again.
	if len(p.open) > 1<<pooledShiftMax {
		p.done, p.open = append(p.done, p.open), nil
	}
	p.open, err = withCachedSizes.MarshalAppend(p.open, v.Message().Interface())
	return err
}
