// Package plot draws line charts of latency as SVG, on a logarithmic scale.
package plot

import (
	"bytes"
	"fmt"
	"html"
	"math"
	"strconv"
)

// A Point's Y must be positive.
type Point struct{ X, Y float64 }

// A Line is drawn through its points, in order. Lines of one name share a colour.
type Line struct {
	Name   string
	Points []Point
}

// A Chart needs at least one point.
type Chart struct {
	Title, XLabel, YLabel string
	Lines                 []Line
}

// The picture's size, and the frame within it.
const (
	width, height            = 760, 400
	left, right, top, bottom = 70, 730, 60, 345
)

// Told apart with any kind of colour vision (Okabe and Ito).
var colours = []string{"#0072B2", "#D55E00", "#009E73", "#CC79A7", "#E69F00", "#56B4E9"}

// SVG returns the picture.
func (c Chart) SVG() []byte {
	low, high := c.bounds()
	x := func(v float64) float64 { return left + (v-low.X)/(high.X-low.X)*(right-left) }
	y := func(v float64) float64 { return bottom - math.Log(v/low.Y)/math.Log(high.Y/low.Y)*(bottom-top) }
	var b bytes.Buffer
	text := func(x, y float64, attributes, s string) {
		fmt.Fprintf(&b, "<text x='%.1f' y='%.1f' %s>%s</text>\n", x, y, attributes, html.EscapeString(s))
	}
	label := func(v float64) string { return strconv.FormatFloat(v, 'f', -1, 32) }

	fmt.Fprintf(&b, "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif' font-size='13'>\n", width, height)
	b.WriteString("<rect width='100%' height='100%' fill='white'/>\n")
	text(left, 24, "font-size='16' font-weight='bold'", c.Title)
	text((left+right)/2, height-12, "text-anchor='middle'", c.XLabel)
	text(-(top+bottom)/2, 16, "text-anchor='middle' transform='rotate(-90)'", c.YLabel)
	for v := low.Y; v < high.Y*2; v *= 10 {
		fmt.Fprintf(&b, "<path d='M%d %.1fH%d' stroke='#ddd'/>\n", left, y(v), right)
		text(left-6, y(v)+4, "text-anchor='end'", label(v))
	}
	step := tickStep(high.X - low.X)
	for i := int(math.Ceil(low.X / step)); float64(i)*step <= high.X; i++ {
		v := float64(i) * step
		fmt.Fprintf(&b, "<path d='M%.1f %dV%d' stroke='#ddd'/>\n", x(v), top, bottom)
		text(x(v), bottom+18, "text-anchor='middle'", label(v))
	}
	colourOf := map[string]string{}
	for _, line := range c.Lines {
		if n := len(colourOf); colourOf[line.Name] == "" {
			colourOf[line.Name] = colours[n%len(colours)]
			text(float64(left+130*n), top-12, "font-weight='bold' fill='"+colourOf[line.Name]+"'", "— "+line.Name)
		}
		fmt.Fprintf(&b, "<polyline fill='none' stroke-width='2' stroke-linejoin='round' stroke='%s' points='", colourOf[line.Name])
		for _, p := range line.Points {
			fmt.Fprintf(&b, "%.1f,%.1f ", x(p.X), y(p.Y))
		}
		b.WriteString("'/>\n")
	}
	b.WriteString("</svg>\n")
	return b.Bytes()
}

// bounds returns the frame's corners, with Y at powers of ten.
func (c Chart) bounds() (low, high Point) {
	low, high = Point{math.Inf(1), math.Inf(1)}, Point{math.Inf(-1), 0}
	for _, line := range c.Lines {
		for _, p := range line.Points {
			low, high = Point{min(low.X, p.X), min(low.Y, p.Y)}, Point{max(high.X, p.X), max(high.Y, p.Y)}
		}
	}
	low.Y, high.Y = math.Pow(10, math.Floor(math.Log10(low.Y))), math.Pow(10, math.Floor(math.Log10(high.Y))+1)
	high.X = max(high.X, low.X+1)
	return low, high
}

// tickStep returns a round number that cuts span into ten parts at most.
func tickStep(span float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(span/10)))
	for _, factor := range []float64{1, 2, 5} {
		if span/(factor*power) <= 10 {
			return factor * power
		}
	}
	return 10 * power
}
