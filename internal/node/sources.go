package node

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/replication/transport"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
)

// valueSources is the member as it asks the full nodes for values. It implements peers.Nodes.
type valueSources member

// A source is a node that this one hears, and as a rule a full one. A lower rank is asked first.
type source struct {
	name string
	rank int
}

// rankSources runs in a step. Bytes between zones are billed, and the leader has the most to do.
func (m *member) rankSources(members []etcdapi.Member, leader string) (sources []source) {
	damaged := m.bucketLacks() != nil // then a light node may have the last copy
	for _, other := range members {
		full, known := m.roster.full[m.roster.others[other.Name].Member]
		light := known && !full
		if other.Name == m.Name || other.Silent || light && !damaged {
			continue
		}
		s := source{name: other.Name}
		if light {
			s.rank += 4
		}
		if m.billed(other.Name) {
			s.rank += 2
		}
		if other.Name == leader {
			s.rank++
		}
		sources = append(sources, s)
	}
	return sources
}

// Names gives those of one rank in a random order, which spreads the questions.
func (v *valueSources) Names() (names []string) {
	sources := slices.Clone(v.view.Load().sources)
	rand.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	slices.SortStableFunc(sources, func(a, b source) int { return cmp.Compare(a.rank, b.rank) })
	for _, s := range sources {
		names = append(names, s.name)
	}
	return names
}

// Values also asks for replaced versions in that node's backlog, if this one has a backlog: the bucket is then of no help.
func (v *valueSources) Values(ctx context.Context, name string, kvs []*entry.KeyValue) ([][]byte, error) {
	question := []byte{askValues}
	for _, kv := range kvs {
		question = entry.AppendVersion(question, kv)
	}
	values, err := v.askForValues(ctx, name, question, len(kvs))
	if err != nil || v.archive.SpilledRevision() == 0 || v.history.Current() == nil {
		return values, err
	}
	var places []int
	question = []byte{askSpilledValues}
	for i, kv := range kvs {
		if len(values[i]) == 0 && !v.history.Current().Get(kv.Key).Equal(kv) {
			places, question = append(places, i), entry.AppendVersion(codec.AppendBytes(question, kv.Key), kv)
		}
	}
	if len(places) == 0 {
		return values, nil
	}
	if spilled, err := v.askForValues(ctx, name, question, len(places)); err == nil { // an earlier release answers nothing
		for j, i := range places {
			values[i] = spilled[j]
		}
	}
	return values, nil
}

func (v *valueSources) askForValues(ctx context.Context, name string, question []byte, count int) ([][]byte, error) {
	answer, err := v.transport.Call(ctx, name, question)
	if err != nil {
		return nil, err
	}
	r, values := codec.NewReader(answer), make([][]byte, count)
	for i := range values {
		values[i] = r.Bytes()
	}
	return values, r.Finish()
}

func (c *calls) answerValues(ctx context.Context, question *codec.Reader) (answer []byte) {
	kvs := readVersions(question, func() []byte { return nil })
	c.history.WithLocalValues(ctx, kvs, func(values [][]byte) { answer = encodeValues(ctx, values) })
	return answer
}

func (c *calls) answerSpilledValues(ctx context.Context, question *codec.Reader) []byte {
	return encodeValues(ctx, c.history.SpilledValues(ctx, readVersions(question, question.Bytes)))
}

// readVersions returns none if the question is malformed.
func readVersions(question *codec.Reader, readKey func() []byte) (kvs []*entry.KeyValue) {
	for question.Len() > 0 {
		kv := entry.ReadVersion(question, readKey(), new(entry.KeyValue))
		if kv == nil || question.Err() != nil {
			return nil
		}
		kvs = append(kvs, kv)
	}
	return kvs
}

func encodeValues(ctx context.Context, values [][]byte) []byte {
	bytes := 0
	for _, value := range values {
		bytes += len(value) + 4
	}
	answer := transport.RoomForAnswer(ctx, bytes)
	for _, value := range values {
		answer = codec.AppendBytes(answer, value)
	}
	return answer
}
