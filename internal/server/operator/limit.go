package operator

import "github.com/cairn-kv/cairn/internal/kv/limit"

// A LimitSubject is a limit.Subject, whose name need not be text.
type LimitSubject struct {
	IsUser bool   `json:"is_user,omitempty"`
	Name   []byte `json:"name"`
}

// Subject returns s as package limit has it.
func (s LimitSubject) Subject() limit.Subject {
	return limit.Subject{IsUser: s.IsUser, Name: string(s.Name)}
}

// A LimitChange is a limit.Change.
type LimitChange struct {
	LimitSubject
	Amounts   [limit.Measures]int64 `json:"amounts"`
	ForMillis int64                 `json:"for_millis,omitempty"`
}

// Change returns c as package limit has it.
func (c LimitChange) Change() *limit.Change {
	return &limit.Change{Subject: c.Subject(), Amounts: c.Amounts, ForMillis: c.ForMillis}
}

// Validate returns an error that names the flag of `cairn limit`.
func (c LimitChange) Validate() error { return c.Change().Validate() }

// A LimitQuery asks for all limits, or for those of one subject.
type LimitQuery struct {
	Only *LimitSubject `json:"only,omitempty"`
}
