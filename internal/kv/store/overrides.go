package store

import "github.com/cairn-kv/cairn/internal/format/setting"

// Overrides returns the settings that `cairn set` has given a value. The store only keeps them.
func (s *State) Overrides() setting.Values {
	if s.overrides == nil {
		return setting.Values{}
	}
	return *s.overrides
}

func (s *State) override(c *setting.Change, fx *effects) {
	if after := s.Overrides().After(c); after != s.Overrides() {
		fx.overrides = &after
	}
}
