package embed

import (
	"testing"

	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

func TestSuccessionAndTrustedDisksAreOffUnlessAskedFor(t *testing.T) {
	for want, c := range map[protocol.Succession]Config{
		protocol.SuccessionOff:    {},
		protocol.SuccessionAuto:   {Succession: "auto", TrustDisks: true},
		protocol.SuccessionAlways: {Succession: "always"},
	} {
		if n, err := c.nodeConfig(); err != nil || n.Protocol.Succession != want || n.Protocol.TrustDisks != c.TrustDisks {
			t.Errorf("%q and %v become %v and %v: %v", c.Succession, c.TrustDisks, n.Protocol.Succession, n.Protocol.TrustDisks, err)
		}
	}
}
