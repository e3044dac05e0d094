// Package stray finds the characters that editors and shells leave in settings, and that do not show.
package stray

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

var names = map[rune]string{
	' ': "a space", '\t': "a tab", '\n': "a newline", '\r': "a carriage return, as from a file with CRLF line ends", '\ufeff': "a byte order mark",
}

func hidden(r rune) bool { return !unicode.IsGraphic(r) }

// Check returns an error if text begins or ends with a space, or has a character that does not show. The error
// calls the text what, and does not quote it, since it may be a secret.
//
// Such a text is refused and not trimmed, since a directory or a prefix of that very name may have data.
func Check(what, text string) error {
	first, _ := utf8.DecodeRuneInString(text)
	last, _ := utf8.DecodeLastRuneInString(text)
	switch i := strings.IndexFunc(text, hidden); {
	case hidden(last) || unicode.IsSpace(last):
		return refusal(what, "ends with", last)
	case hidden(first) || unicode.IsSpace(first):
		return refusal(what, "begins with", first)
	case i >= 0:
		within, _ := utf8.DecodeRuneInString(text[i:])
		return refusal(what, "has", within)
	}
	return nil
}

func refusal(what, where string, r rune) error {
	name, ok := names[r]
	if !ok {
		name = "a character that does not show"
	}
	return fmt.Errorf("%s %s %+q (%s): remove it", what, where, r, name)
}

// Without returns a variable's name as it looks on a screen.
func Without(name string) string {
	return strings.Map(func(r rune) rune {
		if hidden(r) || unicode.IsSpace(r) || r == utf8.RuneError { // as UTF-16's byte order mark reads
			return -1
		}
		return r
	}, name)
}
