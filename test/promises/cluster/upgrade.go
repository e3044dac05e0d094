package cluster

import (
	"errors"
	"strings"
)

func withOlder(p *Profile) bool { return p.Older != "" }

// upgrade makes every node that starts from now on run this build. The caller has stopped them all.
func (t *turn) upgrade() { t.Profile.Older = "" }

// upgradeAfterCrash leaves seconds of confirmed writes in the older build's logs alone.
func (t *turn) upgradeAfterCrash() {
	t.bucketRules(slowBucket, t.all()...)
	t.wait(outage)
	t.kill(t.all()...)
	t.upgrade()
}

// checkUpgrades refuses a run that would never leave the older build, or would report an upgrade that changed nothing.
func checkUpgrades(p *Profile, plan []scenario) error {
	upgrades := 0
	for _, s := range plan {
		if strings.HasPrefix(s.name, "upgrade-") {
			upgrades++
		}
	}
	if withOlder(p) && (upgrades != 1 || withProxies(p)) {
		return errors.New("--older needs exactly one upgrade-* fault, in one round, and no --proxy")
	}
	return nil
}
