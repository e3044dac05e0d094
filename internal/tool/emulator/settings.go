package emulator

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

// Settings say how badly the emulator behaves. The zero Settings are a store
// that is instant and never fails. Rates are shares of requests, from 0 to 1.
type Settings struct {
	// Latency is added to every request: half before it takes effect and half
	// after. A request whose client hangs up meanwhile still takes effect.
	Latency Span `json:"latency"`
	// PutLatency, unless it is zero, replaces Latency for puts.
	PutLatency Span `json:"putLatency"`
	// ListLatency, unless it is zero, replaces Latency for each page of a listing.
	ListLatency Span `json:"listLatency"`
	// ConnectLatency is added to the first request on a connection. It stands for the handshakes of TCP and TLS.
	ConnectLatency Span `json:"connectLatency"`
	// TailRate of requests take TailLatency longer.
	TailRate    float64 `json:"tailRate"`
	TailLatency Span    `json:"tailLatency"`
	Spells      Spells  `json:"spells"`

	// FailureRate of requests are answered 500. Half of the puts and deletes
	// among them have taken effect.
	FailureRate float64 `json:"failureRate"`
	// LostReplyRate of puts and deletes take effect, and then have their
	// connection closed with no answer.
	LostReplyRate float64 `json:"lostReplyRate"`
	// LatePutRate of puts are answered 500 and take effect LatePutDelay after
	// that, if their condition holds then.
	LatePutRate  float64 `json:"latePutRate"`
	LatePutDelay Span    `json:"latePutDelay"`

	// Requests beyond these limits are answered 503 SlowDown. Zero is no limit.
	ReadsPerSecond  int `json:"readsPerSecond"`
	WritesPerSecond int `json:"writesPerSecond"`
	// BytesPerSecond is the speed of a link that all requests under these settings
	// share, in each direction. Zero is no limit.
	BytesPerSecond int `json:"bytesPerSecond"`
	// ConnectionBytesPerSecond is the most that one request moves. Zero is no limit.
	ConnectionBytesPerSecond int `json:"connectionBytesPerSecond"`

	Outage     Outage     `json:"outage"`
	Conditions Conditions `json:"conditions"`

	Quirks
}

// Defaults imitate S3 on a poor day.
func Defaults() Settings {
	return Settings{
		Latency:         Span{50 * time.Millisecond, 300 * time.Millisecond},
		FailureRate:     0.01,
		ReadsPerSecond:  5500,
		WritesPerSecond: 3500,
	}
}

// An Outage is a way of being unavailable. Requests that arrive during one
// never take effect.
type Outage string

const (
	NoOutage Outage = ""
	// OutageErrors answers every request 503.
	OutageErrors Outage = "errors"
	// OutageSilence answers nothing. When these settings are replaced, the
	// connections that are still waiting are closed.
	OutageSilence Outage = "silence"
)

// Conditions is how a store treats conditional puts. Real stores exist that get
// them wrong in each of these ways.
type Conditions string

const (
	ConditionsAtomic Conditions = ""
	// ConditionsIgnored lets every put succeed.
	ConditionsIgnored Conditions = "ignored"
	// ConditionsRacy checks a condition when the put arrives, and not again when
	// it takes effect.
	ConditionsRacy Conditions = "racy"
	// ConditionsPerHost are atomic only among the puts that name one host.
	ConditionsPerHost Conditions = "per-host"
	// ConditionsRecreate lets a put with If-Match make an object that is missing, as MinIO once did.
	ConditionsRecreate Conditions = "recreate"
)

func (s Settings) validate() error {
	for _, rate := range []float64{s.FailureRate, s.LostReplyRate, s.LatePutRate, s.FalseMissRate, s.TailRate} {
		if !(0 <= rate && rate <= 1) {
			return fmt.Errorf("rate %v is not between 0 and 1", rate)
		}
	}
	switch {
	case s.ReadsPerSecond < 0 || s.WritesPerSecond < 0 || s.BytesPerSecond < 0 || s.ConnectionBytesPerSecond < 0:
		return errors.New("a limit on requests or bytes per second is negative")
	case s.Outage != NoOutage && s.Outage != OutageErrors && s.Outage != OutageSilence:
		return fmt.Errorf("outage %q is none of %q, %q and %q", s.Outage, NoOutage, OutageErrors, OutageSilence)
	}
	return errors.Join(oneOf("conditions", s.Conditions, ConditionsIgnored, ConditionsRacy, ConditionsPerHost, ConditionsRecreate),
		s.Quirks.validate(), s.Latency.validate(), s.PutLatency.validate(), s.LatePutDelay.validate(),
		s.ListLatency.validate(), s.ConnectLatency.validate(), s.TailLatency.validate(), s.Spells.validate())
}

// A Span is a range from which durations are drawn uniformly. It is written
// "50ms..300ms", or "2s" if both ends are the same.
type Span struct{ Min, Max time.Duration }

// Exactly returns the Span that holds only d.
func Exactly(d time.Duration) Span { return Span{d, d} }

func (s Span) draw() time.Duration {
	if s.Min == s.Max {
		return s.Min
	}
	return s.Min + rand.N(s.Max-s.Min)
}

func (s Span) validate() error {
	if s.Min < 0 || s.Max < s.Min {
		return fmt.Errorf("%v..%v is not a span of durations", s.Min, s.Max)
	}
	return nil
}

// MarshalText implements [encoding.TextMarshaler].
func (s Span) MarshalText() ([]byte, error) {
	if s.Min == s.Max {
		return []byte(s.Min.String()), nil
	}
	return fmt.Appendf(nil, "%v..%v", s.Min, s.Max), nil
}

// UnmarshalText implements [encoding.TextUnmarshaler].
func (s *Span) UnmarshalText(text []byte) (err error) {
	low, high, found := strings.Cut(string(text), "..")
	if !found {
		high = low
	}
	if s.Min, err = time.ParseDuration(low); err != nil {
		return err
	}
	if s.Max, err = time.ParseDuration(high); err != nil {
		return err
	}
	return s.validate()
}
