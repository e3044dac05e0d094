package admin

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

const (
	// troubleInterval is how stale Trouble may be.
	troubleInterval = 250 * time.Millisecond
	// remindInterval is how often the log repeats trouble that has not changed.
	remindInterval = 30 * time.Second
	// TellInterval is how often a node in trouble tells the others. They believe it for toldFor.
	TellInterval = 250 * time.Millisecond
	toldFor      = 2 * time.Second
	// unfollowedFor is several attempts of a read-only node.
	unfollowedFor = 3 * time.Second
	// abreastFor is less than a voter may lag before it loses its vote.
	abreastFor = 5 * time.Second
)

// Trouble returns the problems that have lasted longer than ordinary life explains. It is cheap.
func (s *Server) Trouble() Problems {
	if trouble := s.trouble.Load(); trouble != nil {
		return *trouble
	}
	return nil
}

// SharedTrouble returns the part of Trouble that a leader and its followers tell each other.
func (s *Server) SharedTrouble() Problems {
	return slices.DeleteFunc(slices.Clone(s.Trouble()), func(p Problem) bool { return !p.kind.shared })
}

// told is another node's SharedTrouble.
type told struct {
	from  head.Member
	level Level
	text  string
	at    time.Time
}

// Tell takes in another node's SharedTrouble. A level of 0 says that it is over.
func (s *Server) Tell(from head.Member, level Level, text string) {
	s.told.Store(from.Name, told{from, level, text, time.Now()})
}

// lately returns what the others have said that is still believed.
func (s *Server) lately() map[string]told {
	all := map[string]told{}
	for name, report := range s.told.Range {
		if r := report.(told); time.Since(r.at) < toldFor {
			all[r.from.Name] = r
		} else {
			s.told.CompareAndDelete(name, report)
		}
	}
	return all
}

// A failure is the latest of an unbroken run of errors.
type failure struct {
	err   error
	since time.Time
}

// ObserveFollowing takes the outcome of a read-only node's attempt to follow the bucket. It has one caller at a time.
func (s *Server) ObserveFollowing(err error) {
	latest := failure{err, time.Now()}
	if before := s.unfollowed.Load(); before != nil && before.err != nil {
		latest.since = before.since
	}
	s.unfollowed.Store(&latest)
}

// ObserveAbreast says that the node has heard all that the leader had said by a time.
func (s *Server) ObserveAbreast(at time.Time) { s.abreastAt.Store(&at) }

// AwaitedFlush reports whether this node leads, the bucket works, and readiness waits for a flush: of what it inherited, and through that entry.
func (s *Server) AwaitedFlush() (entry.Index, bool) {
	return entry.Index(s.owed.Load()), s.awaitsFlush.Load()
}

// Await says what an operator must do before the node can start or, given "", that nothing is needed.
func (s *Server) Await(what string) { s.awaited.Store(what) }

// ObserveCertificates says what is wrong with the files of TLS or, given nil, that nothing is.
func (s *Server) ObserveCertificates(err error) { s.certificates.Store(&err) }

// ObserveKeyFile is the same for the file of encryption keys.
func (s *Server) ObserveKeyFile(err error) { s.keyFile.Store(&err) }

// watchTrouble keeps Trouble and the log up to date until ctx ends.
func (s *Server) watchTrouble(ctx context.Context, logger *slog.Logger) {
	log := troubleLog{logger: logger, episodes: map[kind]*episode{}}
	for wait.Doze(ctx, troubleInterval) == nil {
		v := s.currentState()
		s.trouble.Store(new(log.update(v.problems())))
		s.awaitsFlush.Store(v.Leading && !v.outageLasts() && (v.Head.Tip.Index < v.owed || v.inheritanceUnflushed()))
	}
}

// A troubleLog logs trouble as it begins, gets worse, lasts and ends.
type troubleLog struct {
	logger   *slog.Logger
	episodes map[kind]*episode
}

// An episode is an unbroken time with one kind of problem.
type episode struct {
	began, loggedAt time.Time
	logged          Problem // has no level until the episode is trouble
}

// update takes in what is wrong now, and returns the part that is trouble.
func (l *troubleLog) update(now Problems) (trouble Problems) {
	for _, p := range now {
		e := l.episodes[p.kind]
		if e == nil {
			e = &episode{began: time.Now()}
			l.episodes[p.kind] = e
		}
		if p.kind == routine || time.Since(e.began) < p.kind.after {
			continue
		}
		trouble = append(trouble, p)
		if p.Level > e.logged.Level || time.Since(e.loggedAt) >= remindInterval {
			e.logged, e.loggedAt = p, time.Now()
			l.log(e)
		}
	}
	for k, e := range l.episodes {
		if slices.ContainsFunc(now, func(p Problem) bool { return p.kind == k }) {
			continue
		}
		delete(l.episodes, k)
		if e.logged.Level != 0 {
			l.logger.Info("trouble is over", "kind", k.name, "lasted", e.age(), "was", e.logged.Text)
		}
	}
	return trouble
}

func (l *troubleLog) log(e *episode) {
	p, level := e.logged, slog.LevelWarn
	// A takeover on a slow bucket, or after a power cut, takes seconds and needs nobody's help.
	mending := p.kind == ofLeadership && e.age() < remindInterval
	if p.Level == Stopped && !mending {
		level = slog.LevelError
	}
	attributes := []any{"kind", p.kind.name, "for", e.age(), "what", p.Text}
	if p.err != nil {
		attributes = append(attributes, "error", p.err)
	}
	l.logger.Log(context.Background(), level, "trouble", attributes...)
}

func (e *episode) age() time.Duration { return time.Since(e.began).Round(time.Second) }
