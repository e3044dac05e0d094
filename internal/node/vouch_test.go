package node

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

func TestANodeVouchesOnlyByVouchingForEveryPiece(t *testing.T) {
	all := string(rune(holdsAll))
	for name, c := range map[string]struct {
		answers map[string]string // by the bookmark
		want    bool
	}{
		"three pieces":       {map[string]string{"": all + "h", "h": all + "p", "p": all}, true},
		"a lacking value":    {map[string]string{"": all + "h", "h": string(rune(holdsKeys))}, false},
		"it begins to stop":  {map[string]string{"": all + "h", "h": string(rune(holdsNothing))}, false},
		"it dies":            {map[string]string{"": all + "h"}, false},
		"an earlier release": {map[string]string{"": ""}, false},
	} {
		got := readsAll(entry.Origin, func(question []byte) ([]byte, error) {
			r := codec.NewReader(question[1:])
			entry.ReadPosition(&r)
			if answer, ok := c.answers[string(r.Bytes())]; ok {
				return []byte(answer), r.Finish()
			}
			return nil, errors.New("no answer")
		})
		if got != c.want {
			t.Errorf("%s: vouched: %t", name, got)
		}
	}
}

// A call is repeated by itself at the process that has replaced the one that was asked.
func TestAProcessDoesNotFinishTheProofThatAnotherBegan(t *testing.T) {
	own := bookmarkPrefix
	defer func() { bookmarkPrefix = own }()
	for _, replaced := range []bool{false, true} {
		var read []string
		vouched := readsAll(entry.Origin, func(question []byte) ([]byte, error) {
			r := codec.NewReader(question[1:])
			entry.ReadPosition(&r)
			if replaced && len(read) == 2 {
				bookmarkPrefix = []byte("another!")
			}
			return answerPiece(r.Bytes(), func(from []byte) (holding, []byte) {
				read = append(read, string(from))
				return holdsAll, map[string][]byte{"": []byte("h"), "h": []byte("p")}[string(from)]
			}), r.Finish()
		})
		if vouched == replaced || vouched && !slices.Equal(read, []string{"", "h", "p"}) {
			t.Errorf("replaced: %t; vouched: %t, having read from %q", replaced, vouched, read)
		}
	}
}

func TestOnlyAProofEndsTheReadOfTheBucket(t *testing.T) {
	damaged := errors.New("damaged")
	for proved, want := range map[bool]struct {
		err  error
		took time.Duration
	}{true: {nil, 10 * time.Second}, false: {damaged, 2 * time.Minute}} {
		synctest.Test(t, func(t *testing.T) {
			peer, end := newVouching(t.Context(), func(context.Context) bool { time.Sleep(10 * time.Second); return proved })
			defer end()
			began := time.Now()
			err := peer.or(t.Context(), func(ctx context.Context) error {
				select {
				case <-ctx.Done():
					return ctx.Err()
				case <-time.After(2 * time.Minute):
					return damaged
				}
			})
			if took := time.Since(began); err != want.err || took != want.took {
				t.Errorf("with a proof: %t; it ended after %v with %v", proved, took, err)
			}
		})
	}
}
