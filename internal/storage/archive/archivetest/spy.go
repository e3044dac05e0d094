package archivetest

import (
	"context"
	"errors"
	"sync"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/memory"
)

var ErrFlaky = errors.New("injected failure")

// A Spy is a bucket that counts requests, and lets a test step in before each.
type Spy struct {
	*memory.Bucket

	mu       sync.Mutex
	Requests map[string]int // by verb
	before   func(verb, name string) error
}

func (s *Spy) note(verb, name string) error {
	s.mu.Lock()
	s.Requests[verb]++
	before := s.before
	s.mu.Unlock()
	if before == nil {
		return nil
	}
	return before(verb, name)
}

func (s *Spy) Intercept(before func(verb, name string) error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.before = before
}

// Count returns the requests that do makes.
func (s *Spy) Count(do func()) map[string]int {
	s.Requests = map[string]int{}
	do()
	return s.Requests
}

func (s *Spy) Get(ctx context.Context, name string) ([]byte, string, error) {
	if err := s.note("get", name); err != nil {
		return nil, "", err
	}
	return s.Bucket.Get(ctx, name)
}

func (s *Spy) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if err := s.note("get", name); err != nil {
		return nil, err
	}
	return s.Bucket.GetRange(ctx, name, offset, length)
}

func (s *Spy) Put(ctx context.Context, name string, data []byte, cond bucket.Condition) (string, error) {
	if err := s.note("put", name); err != nil {
		return "", err
	}
	return s.Bucket.Put(ctx, name, data, cond)
}

func (s *Spy) List(ctx context.Context, prefix string) ([]bucket.Object, error) {
	if err := s.note("list", prefix); err != nil {
		return nil, err
	}
	return s.Bucket.List(ctx, prefix)
}

func (s *Spy) Delete(ctx context.Context, name string) error {
	if err := s.note("delete", name); err != nil {
		return err
	}
	return s.Bucket.Delete(ctx, name)
}
