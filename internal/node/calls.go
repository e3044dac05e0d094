package node

import (
	"context"
	"encoding/binary"
	"encoding/json"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/transport"
	"github.com/cairn-kv/cairn/internal/server/activity"
	"github.com/cairn-kv/cairn/internal/storage/archive/deputy"
)

// These are the questions that nodes ask each other about their copies of the data. They pass by the
// replica, on connections of their own. docs/reference/formats/peer.md has their encoding.
const (
	askValues byte = 1 + iota
	askChunk
	askStays
	askKeys
	askLoan
	askServes
	askLoad
	tellSpending
	askUpload
	askPace
	askSpilledValues
	askStaysFrom
)

// calls is the member as it asks and answers those questions.
type calls member

// Names returns the other nodes that this one hears, voters first.
func (c *calls) Names() []string {
	var voters, learners []string
	for _, other := range (*member)(c).Cluster().Members {
		switch {
		case other.Name == c.Name || other.Silent:
		case other.Learner:
			learners = append(learners, other.Name)
		default:
			voters = append(voters, other.Name)
		}
	}
	return append(voters, learners...)
}

// meterOf returns the way to another node's meter.
func (c *calls) meterOf(name string) activity.Source {
	return func(ctx context.Context, seconds int) (activity.Reading, error) {
		answer, err := c.transport.Call(ctx, name, binary.AppendUvarint([]byte{askLoad}, uint64(seconds)))
		if err != nil {
			return activity.Reading{}, err
		}
		return activity.DecodeReading(answer)
	}
}

// TellSpending implements throttle.Peers.
func (c *calls) TellSpending(ctx context.Context, name string, news []byte) {
	_, _ = c.transport.Call(ctx, name, append([]byte{tellSpending}, news...)) // the next news makes up for it
}

// findChunk returns a chunk's object from this node or any other, or else nil.
func (c *calls) findChunk(ctx context.Context, chunk head.Chunk) []byte {
	if data := c.localChunk(chunk); data != nil || chunk.Bytes > transport.FrameBytesMax {
		return data
	}
	described, _ := json.Marshal(chunk) // as in the head, where it cannot fail either
	for _, name := range c.Names() {
		if data, err := c.transport.Call(ctx, name, append([]byte{askChunk}, described...)); err == nil && c.archive.IsChunk(chunk, data) {
			return data
		}
	}
	return nil
}

func (c *calls) localChunk(chunk head.Chunk) []byte {
	if data := c.archive.CachedChunk(chunk); data != nil {
		return data
	}
	records := (*asDeputy)(c).Records(chunk.After, chunk.Last)
	if records == nil {
		return nil
	}
	if chunk.Omitted == 0 {
		return c.archive.RepackChunk(chunk, c.history.WithPrevious(records, cacheTimeout, new([]byte)))
	}
	// Its writer most likely left out only the long previous values, or else had none at hand.
	if data := c.archive.RepackChunk(chunk, c.history.WithPreviousUpTo(uploadedPreviousBytesMax, records, cacheTimeout, new([]byte))); data != nil {
		return data
	}
	return c.archive.RepackChunk(chunk, records)
}

// answer returns nothing for a question that it cannot read.
func (c *calls) answer(ctx context.Context, question []byte) (answer []byte) {
	if len(question) == 0 {
		return nil
	}
	r := codec.NewReader(question[1:])
	switch question[0] {
	case askValues:
		answer = c.answerValues(ctx, &r)
	case askSpilledValues:
		answer = c.answerSpilledValues(ctx, &r)
	case askLoan:
		answer = c.lender.Answer(ctx, question[1:])
	case askChunk:
		var chunk head.Chunk
		if json.Unmarshal(question[1:], &chunk) == nil {
			answer = c.localChunk(chunk)
		}
	case askUpload:
		transport.EndTurn(ctx) // dozens wait for a slow bucket at once
		answer = deputy.Answer(ctx, (*asDeputy)(c), c.archive, question[1:])
	case askKeys:
		answer = (*member)(c).keyReport().encode()
	case askLoad:
		if seconds := r.Uvarint(); r.Finish() == nil {
			answer = c.API.Meter.Read(int(min(seconds, activity.SecondsMax))).Encode()
		}
	case tellSpending:
		c.API.Throttle.Hear(question[1:])
	case askPace:
		answer = (*member)(c).ownPace()
	case askServes:
		answer = codec.AppendBool(nil, (*member)(c).serves())
	case askStays:
		if at := entry.ReadPosition(&r); r.Finish() == nil {
			held, rest := c.ownHolding(ctx, at, nil)
			if rest != nil {
				held = min(held, holdsKeys)
			}
			answer = []byte{byte(held)}
		}
	case askStaysFrom:
		if at, bookmark := entry.ReadPosition(&r), r.Bytes(); r.Finish() == nil {
			answer = answerPiece(bookmark, func(from []byte) (holding, []byte) { return c.ownHolding(ctx, at, from) })
		}
	}
	return answer
}
