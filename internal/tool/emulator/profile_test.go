package emulator

import (
	"testing"
	"time"
)

func TestEveryProfileIsValidAndNoneIsTheDefaults(t *testing.T) {
	for _, name := range []string{"s3", "gcs", "s3-express", ""} {
		var p Profile
		if err := p.UnmarshalText([]byte(name)); err != nil {
			t.Fatal(err)
		}
		if s := p.Settings(); s.validate() != nil || (s == Defaults()) != (name == "") {
			t.Errorf("%q has %+v: %v", name, s, s.validate())
		}
	}
	if new(Profile).UnmarshalText([]byte("r2")) == nil {
		t.Error("an unknown profile was taken")
	}
}

func TestASpellSlowsEveryRequestAlikeForItsLength(t *testing.T) {
	spells := Spells{Gap: Exactly(10 * time.Second), Length: Exactly(5 * time.Second), Latency: Span{time.Second, time.Hour}}
	var (
		s     spell
		drawn time.Duration
	)
	for second := range 30 {
		got, within := s.latencyAt(time.Unix(int64(second), 0), spells), second%15 >= 10
		if second%15 == 10 {
			drawn = got
		}
		if within && (got == 0 || got != drawn) || !within && got != 0 {
			t.Errorf("at %d s it adds %v", second, got)
		}
	}
}

func TestEachKindOfRequestHasItsLatencyAndSomeHaveTheTail(t *testing.T) {
	settings := Settings{Latency: Exactly(1), PutLatency: Exactly(2), ListLatency: Exactly(3), TailRate: 0.5, TailLatency: Exactly(10)}
	for op, usual := range map[Operation]time.Duration{Get: 1, Delete: 1, Put: 2, List: 3} {
		seen := map[time.Duration]bool{}
		for range 200 {
			seen[new(Server).drawLatency(&settings, op)] = true
		}
		if len(seen) != 2 || !seen[usual] || !seen[usual+10] {
			t.Errorf("a %s takes %v", op, seen)
		}
	}
}
