package emulator_test

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-kv/cairn/internal/tool/emulator"
)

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
