package check

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	h "promises/history"
)

func TestTheCheckByValuesAgreesWithPorcupine(t *testing.T) {
	r, verdicts := rand.New(rand.NewPCG(1, 2)), map[bool]int{}
	for range 50_000 {
		var ops []porcupine.Operation
		values := []string{""}
		for i := range int64(1 + r.IntN(9)) {
			a := access{requires: true, old: values[max(0, len(values)-1-r.IntN(5)/3)]}
			if r.IntN(2) == 0 {
				a.requires, a.new = r.IntN(2) == 0, fmt.Sprint(i)
				values = append(values, a.new)
			}
			call := 2*i + r.Int64N(6)
			ops = append(ops, porcupine.Operation{Input: a, Call: call, Return: call + r.Int64N(8)})
		}
		legal := porcupine.CheckOperations(register, ops)
		if got := checkByValues(ops); got == porcupine.Unknown || (got == porcupine.Ok) != legal {
			t.Fatalf("%v is the verdict on %+v", got, ops)
		}
		verdicts[legal]++
	}
	if min(verdicts[true], verdicts[false]) < 5000 {
		t.Errorf("the verdicts are %v", verdicts)
	}
}

func TestARegisterOnWhichPorcupineGivesUpDoesNotPassUnjudged(t *testing.T) {
	defer func(d time.Duration) { porcupineTime = d }(porcupineTime)
	porcupineTime = 100 * time.Millisecond
	for rule, values := range map[Rule]int{Porcupine: 60, Complete: 59} { // with fewer, one is put twice
		c := &checker{Report: newReport(), model: new(model)}
		key := h.RegisterKeys + "0"
		for i := range 60 {
			put := h.Step{Do: h.Put, Key: key, Value: fmt.Sprint(i % values)}
			c.ops = append(c.ops, &h.Op{Kind: h.Put, T: 10, Then: []h.Step{put}, Result: h.Result{T: 20, Outcome: h.OK, Succeeded: true}})
		}
		// This finds the key absent after all of those.
		c.ops = append(c.ops, &h.Op{Kind: h.Get, T: 30, Then: []h.Step{{Do: h.Get, Key: key}}, Result: h.Result{T: 40, Outcome: h.OK}})
		if c.checkRegisters(); c.conclude().Verdict == Pass || c.Rules[rule].Broken != 1 || !strings.Contains(fmt.Sprint(c.Notes), "gave up") {
			t.Errorf("the verdict is %s, and %s is broken %d times: %v", c.Verdict, rule, c.Rules[rule].Broken, c.Notes)
		}
	}
}

func TestAnIDMayBeTooOldInAHarmlessFaultOnlyBeyondThePromisedLimit(t *testing.T) {
	for age, allowed := range map[time.Duration]bool{9 * time.Minute: false, 11 * time.Minute: true} {
		x := secure(t)
		op, copy := x.sent(h.Put, isAnswer)
		at := op.T + int64(age)
		copy.Sent, copy.Result = at, h.Result{T: at, Outcome: h.Unknown, Err: h.TooOld}
		x.Faults = append(x.Faults, &h.Fault{Name: "none", Harmless: true, T: at - 1, Healed: at, Until: at + 1})
		if served := x.check().Rules[Served]; (served.Broken == 0) != allowed {
			t.Errorf("after %v: %+v", age, served)
		}
	}
}
