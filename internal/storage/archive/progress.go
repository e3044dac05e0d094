package archive

import (
	"time"
)

const progressInterval = 2 * time.Second

// progress logs how far a long job has come, at most once per progressInterval.
type progress struct {
	opts        *Options
	job         string
	done, total int
	logged      time.Time
}

func (a *Archive) newProgress(job string, total int) *progress {
	return &progress{opts: &a.opts, job: job, total: total, logged: a.opts.Now()}
}

func (p *progress) advance() { p.reach(p.done + 1) }

func (p *progress) reach(done int) {
	p.done = done
	if now := p.opts.Now(); now.Sub(p.logged) >= progressInterval {
		p.logged = now
		p.opts.Logger.Info(p.job, "objects", p.done, "of", p.total)
	}
}
