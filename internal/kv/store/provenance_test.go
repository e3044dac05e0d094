package store

import (
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/auth"
)

func TestAnImportNamesNoAuthorAndItsProvenanceCanBeFollowedWithoutKeys(t *testing.T) {
	s, im := following(t), sampleImport()
	im.Policy = &auth.Edit{Settings: auth.Settings{Revision: 3}}
	p := s.Provenance()
	for s.Source().Importing() {
		_, body := s.Decide(Proposal{Command: Command{Kind: KindImport, Import: &im}, Caller: auth.Caller{Name: "root"}}, s.Stamp())
		e := entry.Next(s.Position(), 2, s.Stamp(), *body)
		s, _ = s.Apply(e)
		if err := p.Apply(e); err != nil || AuthorOf(e) != "" || p.Source != s.Source() || p.Policy.Revision() != s.Policy().Revision() {
			t.Fatalf("entry %d is by %q, and leads to %+v: %v", e.Index, AuthorOf(e), p, err)
		}
	}
}
