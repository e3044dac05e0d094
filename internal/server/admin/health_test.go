package admin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/smithy-go"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/checkpoint"
	"github.com/cairn-kv/cairn/internal/storage/history"
)

var errDenied = fmt.Errorf("put: %w", &smithy.GenericAPIError{Code: "AccessDenied", Message: "for account 1234"})

func TestOnlyFailuresThatAreFrequentAndTheStoresOwnAreAProblem(t *testing.T) {
	for name, c := range map[string]struct {
		rate float64
		err  error
		want Level
	}{
		"a poor day":  {0.01, errDenied, 0},
		"an outage":   {1, errDenied, Unsafe},
		"lost races":  {1, bucket.ErrConditionFailed, 0},
		"our own end": {1, context.Canceled, 0},
		"our guard":   {1, bucket.ErrAbandoned, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			m, random, worst := newMetrics(prometheus.NewRegistry()), rand.New(rand.NewPCG(1, 2)), Problem{}
			for range 50_000 {
				end, err := m.put.begin(t.Context()), error(nil)
				if time.Sleep(200 * time.Millisecond); random.Float64() < c.rate {
					err = c.err
				}
				end(0, err)
				m.get.begin(t.Context())(0, nil) // gets that work hide nothing
				if p := m.bucketProblem(); p.Level > worst.Level {
					worst = p
				}
			}
			if worst.Level != c.want || strings.Contains(worst.Text, "AccessDenied") != (c.want > 0) || strings.Contains(worst.Text, "1234") {
				t.Errorf("%s gave %+v", name, worst)
			}
			if time.Sleep(forgetAfter + time.Second); m.bucketProblem().Level != 0 {
				t.Errorf("%s is not forgotten", name)
			}
		})
	}
}

func TestACauseIsTheStoresCodeOrElseTheRootOfTheError(t *testing.T) {
	for want, err := range map[string]error{"AccessDenied": errDenied, "no such bucket": bucket.ErrNoBucket} {
		if got := cause(fmt.Errorf("a secret: %w", err)); !strings.HasPrefix(got, want) || strings.Contains(got, "secret") {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestRequestsHangOnlyIfNoLaterOneIsAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMetrics(prometheus.NewRegistry())
		m.get.begin(t.Context())
		if time.Sleep(hangingAfter); m.bucketProblem().Text != "the bucket has answered no get for 5s" {
			t.Error(m.bucketProblem())
		}
		m.get.begin(t.Context())(0, nil)
		if time.Sleep(2 * hangingAfter); m.bucketProblem().Level != 0 {
			t.Error(m.bucketProblem())
		}
	})
}

func TestWhatMakesItUnsafeToRestartTheNextNode(t *testing.T) {
	throttled := Problem{Level: Warning, Text: "SlowDown"}
	for want, changes := range map[string][]func(*nodeState){
		"": {
			func(v *nodeState) { v.bucket = throttled },
			func(v *nodeState) { v.RenewalLate = true },
			func(v *nodeState) {
				v.told = map[string]told{"deposed": {head.Member{Name: "deposed"}, Stopped, "x", time.Now()}}
			},
			func(v *nodeState) {
				v.told = map[string]told{v.Head.Holder.Name: {v.Head.Holder, Stopped, "x", time.Now().Add(-toldFor)}}
			},
		},
		"waiting for a; SlowDown": {func(v *nodeState) { v.Opening, v.WaitingFor, v.bucket = true, "a", throttled }},
		"writes stop in 9s":       {func(v *nodeState) { v.RenewalLate, v.bucket = true, throttled }},
		"lease has run out":       {func(v *nodeState) { v.LeaseLeft = 0 }},
		"--backlog-bytes":         {func(v *nodeState) { v.BacklogStuck = true }},
		"not reaching the bucket": {func(v *nodeState) { v.BucketFailing, v.bucket = true, throttled }},
		"the lease: denied": {func(v *nodeState) {
			v.told = map[string]told{v.Head.Holder.Name: {v.Head.Holder, Unsafe, "denied", time.Now()}}
		}},
		"writing a checkpoint": {func(v *nodeState) { v.checkpointLack = checkpoint.ErrPending }},
		"snapshot is gone":     {func(v *nodeState) { v.bucketLacks = errors.New("a snapshot is gone") }},
	} {
		for _, change := range changes {
			v := nodeState{started: true, values: history.ValueStats{Warm: true}}
			v.Leader, v.Leading, v.Ready, v.Head.Lease, v.LeaseLeft = "a", true, true, 15*time.Second, 9*time.Second
			change(&v)
			if got := v.notReady(); !strings.Contains(got, want) || want == "" && got != "" {
				t.Errorf("got %q, want %q", got, want)
			}
		}
	}
}

func TestADiskThatCannotBeASecondCopyIsTroubleAndStopsNoRollout(t *testing.T) {
	for want, change := range map[string]func(*nodeState){
		"no checkpoint can be kept on the local disk (no room)": func(v *nodeState) { v.checkpointLack = errors.New("no room") },
		"does not take all":   func(v *nodeState) { v.values.Short = true },
		"take all the values": func(v *nodeState) { v.values.DiskRefuses = true },
	} {
		v := nodeState{started: true, values: history.ValueStats{Warm: true}}
		v.Leader, v.Ready = "a", true
		change(&v)
		if got := v.problems(); len(got) != 1 || got[0].kind != ofLocalCopy || !strings.Contains(got[0].Text, want) || v.notReady() != "" {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestTroubleIsLoggedAsItBeginsWorsensLastsAndEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var text bytes.Buffer
		log := troubleLog{logger: slog.New(slog.NewTextHandler(&text, nil)), episodes: map[kind]*episode{}}
		expect := func(lines int, lasting time.Duration, now ...Problem) {
			t.Helper()
			for range lasting / troubleInterval {
				log.update(now)
				time.Sleep(troubleInterval)
			}
			if strings.Count(text.String(), "\n") != lines {
				t.Errorf("want %d lines, got:\n%s", lines, &text)
			}
			text.Reset()
		}
		expect(0, 2*time.Second, ofLeadership.problem(Stopped, "an ordinary takeover"))
		expect(0, time.Minute, routine.problem(Unsafe, "restoring"))
		expect(1, 10*time.Second, ofLease.problem(Unsafe, "running down"))
		expect(2, remindInterval+time.Second, ofLease.problem(Stopped, "run out"))
		expect(1, time.Minute)
	})
}
