// Package search visits every state of a model.
package search

import (
	"slices"
	"strings"
)

// A Step offers a change of the state, which is made if it is possible.
type Step[S any] func(what string, possible bool, change func(*S))

// Shortest visits every state, and returns the shortest way to one that is sought, or "".
func Shortest[S comparable](start S, steps func(*S, Step[S]), sought func(*S) bool) (trace string, states int) {
	type visit struct {
		state S
		from  int
		what  string
	}
	visits, seen := []visit{{state: start}}, map[S]bool{start: true}
	var s, next S
	for i := 0; i < len(visits); i++ {
		if s = visits[i].state; sought(&s) {
			var lines []string
			for j := i; j != 0; j = visits[j].from {
				lines = append(lines, visits[j].what)
			}
			lines = append(lines, "start")
			slices.Reverse(lines)
			return strings.Join(lines, "\n"), len(visits)
		}
		steps(&s, func(what string, possible bool, change func(*S)) {
			if !possible {
				return
			}
			next = s
			if change(&next); !seen[next] {
				seen[next], visits = true, append(visits, visit{next, i, what})
			}
		})
	}
	return "", len(visits)
}
