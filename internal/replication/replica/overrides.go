package replica

import "github.com/cairn-kv/cairn/internal/format/setting"

func (a *app) Overrides() (_ setting.Values, changing bool) {
	if a.committed == nil {
		return setting.Values{}, true
	}
	committed := a.committed.Overrides()
	return committed, (*Replica)(a).newest().Overrides() != committed
}
