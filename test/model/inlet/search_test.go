// Package inlet has two models of relaying (protocol/relay.go, inlet.go and crowd.go): of what a relayed
// message may do to a log, and of whether a node can be left on a path that has failed.
package inlet

import (
	"slices"
	"strings"
)

// A step offers a change of the state, which is made if it is possible.
type step[S any] func(what string, possible bool, change func(*S))

// search visits every state, and returns the shortest way to one that is sought, or "".
func search[S comparable](start S, steps func(*S, step[S]), sought func(*S) bool) (trace string, states int) {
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
