package activity

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
)

// Text returns a name that a client chose in a form that is safe to show. One
// that is empty, or has anything but printable characters, is quoted as in Go.
func Text(name string) string {
	if quoted := strconv.Quote(name); name == "" || len(quoted) != len(name)+2 || strings.TrimSpace(name) != name {
		return quoted
	}
	return name
}

// BytesText returns a size to about three figures.
func BytesText(n float64) string {
	units := []string{"B", "kB", "MB", "GB", "TB"}
	for ; n >= 1000 && len(units) > 1; units = units[1:] {
		n /= 1000
	}
	return numberText(n) + " " + units[0]
}

func numberText(n float64) string {
	if n < 10 {
		return strconv.FormatFloat(n, 'g', 2, 64)
	}
	return strconv.FormatFloat(n, 'f', 0, 64)
}

// newTable has figures flush right. A name comes last in its line, where it can move no column.
func newTable(w io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
}

// WriteTable writes t for a person to read.
func (t Top) WriteTable(w io.Writer) error {
	out := newTable(w)
	section := func(title string, rows ...Row) {
		if len(rows) > 0 {
			fmt.Fprintf(out, "WRITES/S\tWRITTEN/S\tREADS/S\tREAD/S\tEVENTS/S\tLAG\t  %s\n", title)
		}
		for i, r := range rows {
			fmt.Fprintf(out, "%s\t%s\t%s\t%s\t%s\t%d\t  %s\n",
				numberText(r.Writes), BytesText(r.BytesWritten), numberText(r.Reads), BytesText(r.BytesRead), numberText(r.Events), r.Lag, r.Name)
			if i == len(rows)-1 {
				fmt.Fprintln(out, "\t\t\t\t\t\t")
			}
		}
	}
	t.Total.Name = fmt.Sprintf("all, over %d s", t.Seconds)
	section("CLUSTER", t.Total)
	section("USER", t.Users...)
	section("ADDRESS", t.Addresses...)
	section("PREFIX", t.Prefixes...)
	section("KEY", t.Keys...)
	if len(t.Missing) > 0 {
		fmt.Fprintf(out, "These nodes did not answer, so their clients are left out: %s\n", strings.Join(t.Missing, ", "))
	}
	return out.Flush()
}

// WriteTable writes u for a person to read.
func (u Usage) WriteTable(w io.Writer) error {
	out := newTable(w)
	fmt.Fprintln(out, "BYTES\tKEYS\t  PREFIX")
	u.Total.Prefix = fmt.Sprintf("all under %s, at revision %d", u.Total.Prefix, u.Revision)
	for _, s := range append([]Share{u.Total}, u.Prefixes...) {
		fmt.Fprintf(out, "%s\t%d\t  %s\n", BytesText(float64(s.Bytes)), s.Keys, s.Prefix)
	}
	if u.MayBeStale {
		fmt.Fprintln(out, "No leader has confirmed that revision to be the newest.")
	}
	return out.Flush()
}
