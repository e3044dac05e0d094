package emulator_test

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-kv/cairn/internal/tool/emulator"
)

func TestARequestIsNoQuickerThanItsConnection(t *testing.T) {
	const objectBytes, handshake = 250_000, 100 * time.Millisecond
	const least = 225 * time.Millisecond
	f := start(t, t.TempDir(), emulator.Settings{ConnectionBytesPerSecond: 1_000_000, ConnectLatency: emulator.Exactly(handshake)})
	began := time.Now()
	f.put("x", string(make([]byte, objectBytes)))
	put := time.Since(began)
	f.holds("x")
	if get := time.Since(began) - put; put < least+handshake || get < least {
		t.Errorf("the put took %v, and the get %v", put, get)
	}
}

func TestTransfersShareOneLinkInEachDirection(t *testing.T) {
	const transfers, objectBytes, bytesPerSecond = 4, 250_000, 2_000_000
	// Alone on the link, each would take a quarter of this.
	const least = time.Second * transfers * objectBytes / bytesPerSecond * 9 / 10
	f := start(t, t.TempDir(), emulator.Settings{BytesPerSecond: bytesPerSecond})
	together := func(what string, transfer func(name string) error) {
		began := time.Now()
		var all errgroup.Group
		for i := range transfers {
			all.Go(func() error { return transfer(fmt.Sprint(i)) })
		}
		f.must(all.Wait())
		if took := time.Since(began); took < least {
			t.Errorf("the %s took %v, and the link needs %v", what, took, least)
		}
	}
	together("puts", func(name string) error {
		_, err := f.b.Put(f.ctx, name, make([]byte, objectBytes), always)
		return err
	})
	together("gets", func(name string) error {
		_, _, err := f.b.Get(f.ctx, name)
		return err
	})

	f.must(f.Set(f.ctx, emulator.Settings{}))
	if settings, err := f.Settings(f.ctx); err != nil || settings.BytesPerSecond != 0 {
		t.Errorf("the limit was not lifted: %+v, %v", settings, err)
	}
}
