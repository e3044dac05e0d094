package backup

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// A note is an empty object, whose name is one of these and then some numbers. So it can be lost, but not damaged.
const (
	// givenPrefix has the ends of the source's blocks of revisions.
	givenPrefix = "given/"
	// partedPrefix has the backup's last entry at each time that the source was seen to lack it.
	partedPrefix = "parted/"
	// reachedPrefix has claims.
	reachedPrefix = "reached/"
	// expiredPrefix has the entries before which the history has been given up.
	expiredPrefix = "expired/"
	// sourcePrefix has a serial number, and the identity that the source had from then on, or 0.
	sourcePrefix = "source/"
	// periodsPrefix has a serial number, and the four periods that the source had from then on.
	periodsPrefix = "periods/"
)

type note struct {
	name     string
	numbers  [5]uint64
	modified time.Time
}

func noteName(prefix string, numbers ...uint64) string {
	texts := make([]string, len(numbers))
	for i, n := range numbers {
		texts[i] = fmt.Sprintf("%019d", n)
	}
	return prefix + strings.Join(texts, "-")
}

func (b *Backup) note(ctx context.Context, prefix string, numbers ...uint64) error {
	return b.put(ctx, noteName(prefix, numbers...), nil)
}

// notes returns those under a prefix, in the order of their first numbers.
func (b *Backup) notes(ctx context.Context, prefix string) (all []note, _ error) {
	objects, err := b.list(ctx, prefix)
	for _, o := range objects {
		n, texts := note{name: o.Name, modified: o.Modified}, strings.Split(strings.TrimPrefix(o.Name, prefix), "-")
		texts = texts[:min(len(texts), len(n.numbers))]
		for i, text := range texts {
			n.numbers[i], _ = strconv.ParseUint(text, 10, 64) // a stranger's name fails the test below
		}
		if noteName(prefix, n.numbers[:len(texts)]...) == o.Name {
			all = append(all, n)
		}
	}
	return all, err
}

// lastNote returns the numbers of the last note under a prefix, or zeros.
func (b *Backup) lastNote(ctx context.Context, prefix string) (numbers [5]uint64, _ error) {
	all, err := b.notes(ctx, prefix)
	if len(all) > 0 {
		numbers = all[len(all)-1].numbers
	}
	return numbers, err
}

func (b *Backup) expired(ctx context.Context) (entry.Index, error) {
	numbers, err := b.lastNote(ctx, expiredPrefix)
	return entry.Index(numbers[0]), err
}

// keep returns the source's periods as last noted, and the serial number of that note.
func (b *Backup) keep(ctx context.Context) (head.Keep, uint64, error) {
	n, err := b.lastNote(ctx, periodsPrefix)
	periods := head.Periods{Retention: time.Duration(n[1]), RestorePeriod: time.Duration(n[2]), DeleteGrace: time.Duration(n[3]), OutageLease: time.Duration(n[4])}
	return head.Keep{Periods: periods, Decided: n[0] != 0}, n[0], err
}

// notePeriods records the source's, if they have changed, so that a restored cluster keeps as much.
func (b *Backup) notePeriods(ctx context.Context, p head.Periods) error {
	noted, serial, err := b.keep(ctx)
	if err != nil || noted.Decided && noted.Periods == p {
		return err
	}
	return b.note(ctx, periodsPrefix, serial+1, uint64(p.Retention), uint64(p.RestorePeriod), uint64(p.DeleteGrace), uint64(p.OutageLease))
}

// A claim says that every entry of a range could be restored. A copier notes one before it reports the
// revision of the last, so a reader can tell a lost object from one that a killed copier had yet to put.
type claim struct {
	through, from entry.Index
	revision      int64
}

func (k claim) name() string {
	return noteName(reachedPrefix, uint64(k.through), uint64(k.from), uint64(k.revision))
}

// claims returns them all, in the order of their ends.
func (b *Backup) claims(ctx context.Context) (all []claim, _ error) {
	notes, err := b.notes(ctx, reachedPrefix)
	for _, n := range notes {
		all = append(all, claim{entry.Index(n.numbers[0]), entry.Index(n.numbers[1]), int64(n.numbers[2])})
	}
	return all, err
}
