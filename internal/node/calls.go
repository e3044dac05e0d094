package node

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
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
)

// catchUpTimeout is how long a node that is asked whether it has some entry waits for that to commit.
const catchUpTimeout = 500 * time.Millisecond

// vouchTimeout is how long a node may read its values before it says that it stays. It is less than askTimeout.
const vouchTimeout = 2500 * time.Millisecond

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

// A holding is how much of the present state a node has, and goes on having.
type holding byte

const (
	holdsNothing holding = iota // it is stopping too, is light, is behind, or does not answer
	holdsKeys                   // it lacks some values or had no time to read them, or has the keys only in memory
	holdsAll
)

// bestHolding returns the most that any other node holds of the state at a position.
// All are asked at once, so that one with a slow disk does not use up the time.
func (c *calls) bestHolding(ctx context.Context, at entry.Position) (best holding) {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	names := c.Names()
	answers := make(chan holding, len(names))
	for _, name := range names {
		asking.Go(func() {
			held := holdsNothing
			if answer, err := c.transport.Call(ctx, name, entry.AppendPosition([]byte{askStays}, at)); err == nil && len(answer) == 1 {
				held = holding(answer[0])
			}
			answers <- held
		})
	}
	for range names {
		if best = max(best, <-answers); best == holdsAll {
			break
		}
	}
	return best
}

// ownHolding looks at stopping last. A node sets that before it asks, so of several that stop
// together, at least one is told by all the others that they hold nothing.
func (c *calls) ownHolding(ctx context.Context, at entry.Position) holding {
	if (*member)(c).Status().Light {
		return holdsNothing
	}
	asked := time.Now()
	ctx, cancel := context.WithTimeout(ctx, vouchTimeout)
	defer cancel()
	for c.history.Current() == nil || c.history.Current().Position().Compare(at) < 0 {
		if c.stopping.Load() || time.Since(asked) > catchUpTimeout || wait.Sleep(ctx, tickInterval) != nil {
			return holdsNothing
		}
	}
	// What a failed disk still gives may be only in the kernel's memory.
	hasValues := !c.stopping.Load() && !(*member)(c).Status().DiskFailed && c.history.HasEveryValue(ctx)
	switch {
	case c.stopping.Load() || (*member)(c).Status().Restoring:
		return holdsNothing
	case hasValues && (*member)(c).checkpointLack() == nil:
		return holdsAll
	}
	return holdsKeys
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
			answer = []byte{byte(c.ownHolding(ctx, at))}
		}
	}
	return answer
}
