package etcdapi

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestASnapshotIsGivenUpForItsDiskAndNotForItsClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var slowSteps int
		thaw, late := make(chan struct{}), make(chan error)
		err := watchDisk(time.Second, func(inCall inCall) error {
			for range 3 {
				time.Sleep(time.Second / 2)
				_ = inCall(func() error { time.Sleep(time.Hour); slowSteps++; return nil })
			}
			<-thaw
			late <- inCall(func() error { return errors.New("the call was used after its end") })
			return nil
		})
		close(thaw)
		if afterwards := <-late; err != errDiskHangs || afterwards != errDiskHangs || slowSteps != 3 {
			t.Errorf("after %d steps: %v, and then: %v", slowSteps, err, afterwards)
		}
	})
}
