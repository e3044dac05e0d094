package load

import "testing"

func TestTermsThatAreSkippedCountAsNoTakeovers(t *testing.T) {
	for skip, want := range map[bool]int64{false: 102, true: 2} {
		g := &Generator{Config: Config{TermsSkip: skip}}
		g.noteTerm(1)
		before := g.Takeovers()
		for _, term := range []int64{1, 3, 1, 3, 103} {
			g.noteTerm(term)
		}
		if got := g.Takeovers() - before; got != want {
			t.Errorf("with TermsSkip %v there were %d takeovers, not %d", skip, got, want)
		}
	}
}
