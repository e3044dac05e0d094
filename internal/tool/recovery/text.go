package recovery

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cairn-kv/cairn/internal/storage/archive/rebuild"
)

// String tells an operator what would be kept, and what may be lost.
func (p *Plan) String() string {
	var s strings.Builder
	p.describeSources(&s)
	source := "the bucket alone"
	if p.kept.From != "" {
		source = sourceText(p.kept)
	}
	fmt.Fprintf(&s, "Recovery keeps everything through revision %d, ", p.kept.Last().Revision)
	if n := len(p.kept.Entries); n > 0 {
		fmt.Fprintf(&s, "written at %s, ", timeText(p.kept.Entries[n-1].Wall))
	} else if p.loss != nil {
		fmt.Fprintf(&s, "written at %s, ", timeText(p.survivors.LastWall))
	}
	fmt.Fprintf(&s, "from %s.\n", source)
	p.describeLosses(&s)
	if p.endsImport {
		fmt.Fprintln(&s, p.importText())
	}
	s.WriteString(p.accepted)
	if len(p.roll.logs) > 0 {
		s.WriteString("The saved logs stay under logs/. They hold keys and values, so delete them once you are content.\n")
	}
	if p.head.Earlier {
		s.WriteString("This converts the bucket, which the release that wrote it then refuses. Every node must be started with this one.\n")
	}
	s.WriteString("The revision jumps far ahead and all history is compacted: watchers must list again.\n")
	return s.String()
}

func (p *Plan) describeSources(s *strings.Builder) {
	if h := &p.head; p.loss == nil {
		fmt.Fprintf(s, "Cluster %x was led by %s in epoch %d. Any %d of the voters %v confirmed a write.\n", h.Cluster, h.Holder.Name, h.Epoch, h.Quorum, h.Voters)
		fmt.Fprintf(s, "  the bucket reaches revision %d, and was last written at %s\n", h.Tip.Revision, timeText(h.Written))
	} else {
		fmt.Fprintf(s, "A new head must be built for cluster %x, because %v.\n", p.cluster, p.loss)
		fmt.Fprintf(s, "  the bucket's objects reach revision %d\n", p.kept.After.Revision)
	}
	unheard := p.roll.unheard()
	for _, l := range p.roll.logs {
		switch {
		case p.roll.isCurrent(l):
			fmt.Fprintf(s, "  %s saved its log, which reaches revision %d\n", l.Node, l.Last.Revision)
		case l.Partial:
			fmt.Fprintf(s, "  %s saved a piece of a log that was damaged or set aside, which reaches revision %d\n", l.Node, l.Last.Revision)
		case slices.Contains(unheard, l.Node):
			fmt.Fprintf(s, "  %s saved a log that reaches revision %d, but may have run since, or on another disk\n", l.Node, l.Last.Revision)
		}
	}
	for _, name := range unheard {
		fmt.Fprintf(s, "  %s is given up\n", name)
	}
}

func (p *Plan) describeLosses(s *strings.Builder) {
	for _, d := range p.dropped {
		fmt.Fprintf(s, "Another branch reaches revision %d in %s, and is LOST. It holds no confirmed write, unless an older head has been put back.\n",
			d.Last().Revision, sourceText(d))
	}
	if t := p.survivors.Superseded; t.Object != "" {
		fmt.Fprintf(s, "%v, on a branch that a later leader replaced, which is DROPPED. "+
			"It holds no confirmed write, unless objects from a copy of the bucket have been put here.\n", t)
	}
	for _, o := range p.survivors.Unread {
		fmt.Fprintf(s, "%s needs the key whose id is %v, and is DROPPED unread. "+
			"It holds no confirmed write that others lack, unless an older head has been put back.\n", o.Object, o.Key)
	}
	if missing, end := rebuild.Missing(p.kept.Last(), p.beyond); len(p.beyond) > 0 {
		fmt.Fprintf(s, "%d later entries are sound on no disk, and are LOST, even if they were confirmed. "+
			"The writes after them are kept, through revision %d, though they may have depended on those.\n", missing, end.Revision)
	} else if p.hasGap() {
		fmt.Fprintf(s, "%v, but nothing that survives leads there. The writes between are LOST, even if they were confirmed.\n", p.survivors.Lost)
	}
	const startThem = "If they can be started, do that first: each saves its log.\n"
	switch unheard := p.roll.unheard(); {
	case len(unheard) > 0:
		fmt.Fprintf(s, "Any later write that only the disks of %v hold is LOST, even if it was confirmed.\n%s", unheard, startThem)
	case !p.endIsProved():
		s.WriteString("Any later write that only the nodes' disks hold is LOST, even if it was confirmed.\n" + startThem)
	case p.hasGap(): // so it is not all
	case p.loss == nil:
		s.WriteString("Every node is accounted for.\n")
	default:
		// The bucket cannot prove that nothing has happened since its newest object.
		s.WriteString("That is all that was confirmed, unless nodes have served since they saved their logs or stopped cleanly.\n" +
			"If they have, their later writes are lost: say no, and first start each once more.\n")
	}
}

func sourceText(t rebuild.Tail) string {
	if t.From == "" {
		return "chunks that no head names"
	}
	return "the log of " + t.From
}

func timeText(unixMillis int64) string { return time.UnixMilli(unixMillis).UTC().Format(time.RFC3339) }
