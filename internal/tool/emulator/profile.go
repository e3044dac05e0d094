package emulator

import (
	"fmt"
	"time"
)

// A Profile names a store to imitate. The empty one has the [Defaults].
// docs/reference/emulator.md says which figures are published, and which are assumed.
type Profile string

const (
	ProfileS3        Profile = "s3"
	ProfileGCS       Profile = "gcs"
	ProfileS3Express Profile = "s3-express"
)

// ProfileFlag and ProfileUsage are for each command that takes a Profile.
const (
	ProfileFlag  = "bucket-profile"
	ProfileUsage = "the `store` whose timing and limits the emulator imitates: s3, gcs or s3-express"
)

// Settings returns how that store behaves.
func (p Profile) Settings() Settings {
	const ms = time.Millisecond
	s := Settings{
		Latency: Span{20 * ms, 100 * ms}, PutLatency: Span{40 * ms, 200 * ms}, ListLatency: Span{50 * ms, 150 * ms},
		ConnectLatency: Span{5 * ms, 30 * ms},
		TailRate:       0.01, TailLatency: Span{100 * ms, 2 * time.Second},
		Spells:      Spells{Gap: Span{30 * time.Second, 90 * time.Second}, Length: Span{2 * time.Second, 10 * time.Second}, Latency: Span{100 * ms, 400 * ms}},
		FailureRate: 0.001,

		ReadsPerSecond: 5500, WritesPerSecond: 3500, ConnectionBytesPerSecond: 85e6,
	}
	switch p {
	case ProfileS3:
	case ProfileGCS:
		s.ReadsPerSecond, s.WritesPerSecond, s.ConnectionBytesPerSecond = 5000, 1000, 100<<20
		s.NameInterval = Exactly(time.Second)
	case ProfileS3Express:
		s.Latency, s.PutLatency, s.ListLatency = Span{2 * ms, 9 * ms}, Span{4 * ms, 9 * ms}, Span{20 * ms, 100 * ms}
		s.TailLatency, s.Spells.Latency = Span{40 * ms, 200 * ms}, Span{20 * ms, 100 * ms}
		s.ReadsPerSecond, s.WritesPerSecond = 2_000_000, 200_000
		s.Directory = true
	default:
		return Defaults()
	}
	return s
}

// Args returns the arguments that give `cairn emulator` this profile.
func (p Profile) Args() []string {
	if p == "" {
		return nil
	}
	return []string{fmt.Sprintf("--%s=%s", ProfileFlag, p)}
}

// MarshalText implements [encoding.TextMarshaler].
func (p Profile) MarshalText() ([]byte, error) { return []byte(p), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (p *Profile) UnmarshalText(text []byte) error {
	if err := oneOf("the profile", Profile(text), ProfileS3, ProfileGCS, ProfileS3Express); err != nil {
		return err
	}
	*p = Profile(text)
	return nil
}
