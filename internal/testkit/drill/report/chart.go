package report

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// The plotting area of every chart, in the units of the page's SVG view box.
const plotWidth, plotHeight = 860, 150

// A series has a value for each second. On a logarithmic scale, 0 means that there is none.
type series struct {
	name, class string
	values      []float64
}

// A plot is some series and the scale that they share.
type plot struct {
	series []series
	ticks  []float64
	height func(value float64) float64 // from 0 at the bottom to 1 at the top; NaN for no value
	limits map[string]float64
}

func highest(atLeast float64, all []series) float64 {
	for _, s := range all {
		atLeast = slices.Max(append([]float64{atLeast}, s.values...))
	}
	return atLeast
}

// roundStep returns the least of 1, 2, 5, 10, 20 and so on that covers span in that many steps.
func roundStep(span, steps float64) float64 {
	for power := 1.0; ; power *= 10 {
		for _, step := range []float64{power, 2 * power, 5 * power} {
			if step*steps >= span {
				return step
			}
		}
	}
}

func linear(all ...series) plot {
	top := highest(1, all) * 1.05
	p := plot{series: all, height: func(v float64) float64 { return v / top }}
	for tick := 0.0; tick <= top; tick += roundStep(top, 4) {
		p.ticks = append(p.ticks, tick)
	}
	return p
}

// logarithmic runs from 1 to at least top. Lower values are drawn at 1.
func logarithmic(top float64, all ...series) plot {
	top = highest(top, all) * 1.5
	p := plot{series: all, height: func(v float64) float64 {
		if v == 0 {
			return math.NaN()
		}
		return math.Log(max(1, v)) / math.Log(top)
	}}
	for tick := 1.0; tick <= top; tick *= 10 {
		p.ticks = append(p.ticks, tick)
	}
	return p
}

// A chart is a plot in the page's coordinates.
type chart struct {
	Title                  string
	Lines                  []line
	XTicks, YTicks, Limits []label
	Faults                 []band
}

type line struct{ Name, Class, Path string }

type label struct {
	At   int
	Text string
}

type band struct {
	X, Width int
	Text     string
}

func (r *Report) draw(title string, p plot) chart {
	length := r.Plan.Length().Seconds()
	x := func(seconds float64) float64 { return min(1, seconds/length) * plotWidth }
	y := func(value float64) float64 { return (1 - p.height(value)) * plotHeight }
	c := chart{Title: title}
	for _, s := range p.series {
		var path strings.Builder
		penDown := false
		for second, value := range s.values {
			switch {
			case math.IsNaN(y(value)):
				penDown = false
			case penDown:
				fmt.Fprintf(&path, "L%.1f %.1f", x(float64(second)+0.5), y(value))
			default:
				fmt.Fprintf(&path, "M%.1f %.1fh0", x(float64(second)+0.5), y(value))
				penDown = true
			}
		}
		c.Lines = append(c.Lines, line{s.name, s.class, path.String()})
	}
	for at := 0.0; at <= length; at += roundStep(length, 12) {
		c.XTicks = append(c.XTicks, label{int(x(at)), (time.Duration(at) * time.Second).String()})
	}
	for _, tick := range p.ticks {
		c.YTicks = append(c.YTicks, label{int(y(tick)), number(int64(tick))})
	}
	for name, value := range p.limits {
		c.Limits = append(c.Limits, label{int(y(value)), name})
	}
	slices.SortFunc(c.Limits, func(a, b label) int { return a.At - b.At })
	for _, f := range r.Faults {
		from := int(x(f.At.Seconds()))
		c.Faults = append(c.Faults, band{from, max(2, int(x(f.Until.Seconds()))-from), f.What})
	}
	return c
}
