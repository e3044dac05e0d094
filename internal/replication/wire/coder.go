package wire

import (
	"encoding/binary"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/format/interest"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

// A coder reads each field that it is given from in, or writes it to out.
type coder struct {
	decoding bool
	in       codec.Reader
	out      []byte
	frames   [][]byte // still to read, or written so far
}

func (c *coder) check(err error) {
	if err != nil {
		c.in.Fail(err.Error())
	}
}

func numbers[T ~uint64 | ~int64](c *coder, fields ...*T) {
	for _, f := range fields {
		if c.decoding {
			*f = T(c.in.Uvarint())
		} else {
			c.out = binary.AppendUvarint(c.out, uint64(*f))
		}
	}
}

// flags packs up to eight into a byte, the first lowest.
func (c *coder) flags(fields ...*bool) {
	if c.decoding {
		b := c.in.Byte()
		for i, f := range fields {
			*f = b>>i&1 != 0
		}
		return
	}
	var b byte
	for i, f := range fields {
		if *f {
			b |= 1 << i
		}
	}
	c.out = append(c.out, b)
}

// present codes whether an optional field follows.
func (c *coder) present(is bool) bool {
	c.flags(&is)
	return is
}

func (c *coder) text(s *string) {
	if c.decoding {
		*s = string(c.in.Bytes())
	} else {
		c.out = codec.AppendBytes(c.out, *s)
	}
}

func (c *coder) position(p *entry.Position) {
	if c.decoding {
		*p = entry.ReadPosition(&c.in)
	} else {
		c.out = entry.AppendPosition(c.out, *p)
	}
}

func (c *coder) revisions(all *[]int64) {
	if !c.decoding {
		c.out = binary.AppendUvarint(c.out, uint64(len(*all)))
	} else if n := c.in.Count(); n > 0 {
		*all = make([]int64, n)
	}
	for i := range *all {
		numbers(c, &(*all)[i])
	}
}

func (c *coder) memberState(s *protocol.MemberState) {
	if !c.decoding {
		c.out = append(c.out, byte(*s))
	} else if *s = protocol.MemberState(c.in.Byte()); *s > protocol.Recruited {
		c.in.Fail("unknown standing")
	}
}

func (c *coder) result(v *store.Result) {
	if c.decoding {
		*v = store.ReadResult(&c.in)
		for range c.in.Count() {
			v.Leases = append(v.Leases, store.ReadLeaseResult(&c.in))
		}
		return
	}
	c.out = binary.AppendUvarint(v.Append(c.out), uint64(len(v.Leases)))
	for _, l := range v.Leases {
		c.out = l.Append(c.out)
	}
}

func (c *coder) head(v **head.Version) {
	if !c.present(*v != nil) {
		return
	}
	if c.decoding {
		h, err := head.Decode(c.in.Bytes())
		c.check(err)
		*v = &head.Version{Head: h}
	} else {
		c.out = codec.AppendBytes(c.out, (*v).Encode())
	}
	c.text(&(*v).ETag)
}

func (c *coder) record(v *head.NodeVersion) {
	if c.decoding {
		var err error
		v.Node, err = head.DecodeNode(c.in.Bytes())
		c.check(err)
	} else {
		c.out = codec.AppendBytes(c.out, v.Encode())
	}
	c.text(&v.ETag)
}

// proposal must be a message's last field.
func (c *coder) settings(s *head.Settings) {
	if !c.present(*s != head.Settings{}) {
		return
	}
	replicas := int64(s.Replicas)
	numbers(c, &replicas)
	numbers(c, &s.Retention, &s.RestorePeriod, &s.DeleteGrace, &s.OutageLease)
	s.Replicas = int(replicas)
}

func (c *coder) proposal(p **store.Proposal) {
	switch {
	case !c.present(*p != nil):
		if c.decoding {
			*p = nil
		}
	case c.decoding:
		if *p == nil {
			*p = new(store.Proposal)
		}
		var err error
		**p, err = store.DecodeProposal(c.in.Take(c.in.Len()))
		c.check(err)
	default:
		c.out = (*p).Append(c.out)
	}
}

func (c *coder) filter(f **interest.Filter) {
	if !c.present(*f != nil) {
		return
	}
	if c.decoding {
		*f = interest.ReadFilter(&c.in)
	} else {
		c.out = (*f).Append(c.out)
	}
}

func (c *coder) entries(entries *[]*entry.Entry, mayThin bool) {
	n := uint64(len(*entries))
	numbers(c, &n)
	if !c.decoding {
		for _, e := range *entries {
			c.frames = append(c.frames, e.Bytes())
		}
		return
	}
	if n > uint64(len(c.frames)) {
		c.in.Fail("entries are missing")
		return
	}
	decode := entry.DecodeAll
	if mayThin {
		decode = entry.DecodeThinOrWhole
	}
	decoded, err := decode(c.frames[:n])
	c.check(err)
	*entries = decoded
	c.frames = c.frames[n:]
}
