package setting

import (
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/head"
)

func TestAChangeIsReadAsTypedAndSurvivesItsEncoding(t *testing.T) {
	c, err := ParseChange([]string{"--retention= 1d ", "restore-period=0", "replicas=5", "quota-backend-bytes=1.5 GiB", "log-level=DEBUG"}, []string{"delete-grace"})
	if err != nil {
		t.Fatal(err)
	}
	r := codec.NewReader(c.Append(nil))
	if decoded := ReadChange(&r); r.Finish() != nil || *decoded != c {
		t.Fatalf("decoded %+v from %+v: %v", decoded, c, r.Finish())
	}
	after := Values{}.With(DeleteGrace, 1).With(OutageLease, 2).With(Retention, 3).After(&c)
	flags := head.Settings{Replicas: 3, Periods: head.Periods{Retention: 7, RestorePeriod: 7, DeleteGrace: 7, OutageLease: 7}}
	want := head.Settings{Replicas: 5, Periods: head.Periods{Retention: 24 * time.Hour, RestorePeriod: 0, DeleteGrace: 7, OutageLease: 2}}
	if got := after.Over(flags); got != want || after.Or(Quota, 0) != 3<<29 || LogLevel.Format(after.Or(LogLevel, 0)) != "debug" {
		t.Errorf("the change left %+v, and %+v", after, got)
	}
}

func TestAWrongArgumentIsNamed(t *testing.T) {
	for arguments, want := range map[string]string{
		"retention 24h": "NAME=VALUE", "retension=1h": "no setting", "=1h": "no setting", "retention=": "with its unit", "retention=24": "with its unit",
		"retention=-1h": "negative", "replicas=0": "1 to 9", "replicas=10": "1 to 9", "quota-backend-bytes=0": "above 0", "quota-backend-bytes=8g": "8Gi",
		"log-level=info+2": "debug, info", "retention=1h retention=2h": "twice", "outage-lease=1h": "twice", "log-level=\x1b[2J": `\x1b[2J`,
	} {
		if _, err := ParseChange(strings.Fields(arguments), []string{"outage-lease"}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", arguments, err, want)
		}
	}
}

// The leader adds it to its clock. An overflow would end its read lease as an outage begins.
func TestAnOutageLeaseThatWouldOverflowIsRefused(t *testing.T) {
	if _, err := OutageLease.Parse("2562047h"); err == nil {
		t.Error("it was taken")
	}
}

func TestAnImpossibleOrUnknownSettingIsNotDecoded(t *testing.T) {
	for _, b := range [][]byte{Values{}.With(Replicas, 0).Append(nil), Values{}.With(Retention, -1).Append(nil), {0x80, 1}, {2}} {
		r := codec.NewReader(b)
		if v := ReadValues(&r); r.Finish() == nil {
			t.Errorf("%x gave %+v", b, v)
		}
	}
}
