// Package plot renders line charts as standalone SVG.
package plot

import (
	"bytes"
	"fmt"
	"html"
	"math"
)

// Dimensions of one chart, in pixels.
const (
	chartWidth  = 860
	chartHeight = 250
	areaLeft    = 60
	areaRight   = 690
	areaTop     = 32
	areaBottom  = 208

	targetTickCount = 6
)

// Chart is one pair of axes, both of which start at zero.
type Chart struct {
	Title  string
	XLabel string
	Series []Series
	Bands  []Band
}

// Series is one line. A point whose Y is not finite interrupts it.
type Series struct {
	Name   string
	Points []Point
}

// Point is a pair of non-negative data coordinates.
type Point struct{ X, Y float64 }

// Band highlights the x range from Start to End.
type Band struct {
	Name       string
	Start, End float64
}

func (p Point) isFinite() bool { return !math.IsInf(p.Y, 0) && !math.IsNaN(p.Y) }

// axis maps [0, tickCount*step] to the pixels from origin to end.
type axis struct {
	step        float64
	tickCount   int
	origin, end float64
}

// newAxis selects a step of 1, 2 or 5 times a power of ten.
func newAxis(maximum, origin, end float64) axis {
	if maximum <= 0 {
		maximum = 1
	}
	step := math.Pow(10, math.Floor(math.Log10(maximum/targetTickCount)))
	for _, factor := range []float64{2, 2.5, 2} {
		if maximum/step > targetTickCount {
			step *= factor
		}
	}
	return axis{step: step, tickCount: int(math.Ceil(maximum / step)), origin: origin, end: end}
}

func (a axis) scaleValue(value float64) float64 {
	return a.origin + (a.end-a.origin)*min(max(value/(a.step*float64(a.tickCount)), 0), 1)
}

// canvas draws one chart.
type canvas struct {
	output *bytes.Buffer
	x, y   axis
}

// RenderSVG returns one image with the charts stacked vertically.
func RenderSVG(charts ...Chart) []byte {
	var output bytes.Buffer
	fmt.Fprintf(&output, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">`+"\n",
		chartWidth, chartHeight*len(charts))
	output.WriteString(`<rect width="100%" height="100%" fill="white"/>` + "\n")
	for index, chart := range charts {
		fmt.Fprintf(&output, `<g transform="translate(0 %d)">`+"\n", index*chartHeight)
		drawChart(&output, chart)
		output.WriteString("</g>\n")
	}
	output.WriteString("</svg>\n")
	return output.Bytes()
}

func drawChart(output *bytes.Buffer, chart Chart) {
	var maximum Point
	for _, series := range chart.Series {
		for _, point := range series.Points {
			maximum.X = max(maximum.X, point.X)
			if point.isFinite() {
				maximum.Y = max(maximum.Y, point.Y)
			}
		}
	}
	c := canvas{output, newAxis(maximum.X, areaLeft, areaRight), newAxis(maximum.Y, areaBottom, areaTop)}
	c.drawText(areaLeft, areaTop-12, `font-weight="bold"`, chart.Title)
	c.drawText((areaLeft+areaRight)/2, areaBottom+34, `text-anchor="middle"`, chart.XLabel)
	c.drawGrid()
	for _, band := range chart.Bands {
		c.drawBand(band)
	}
	for index, series := range chart.Series {
		c.drawSeries(index, series)
	}
}

func (c canvas) drawText(x, y float64, attributes, text string) {
	fmt.Fprintf(c.output, `<text x="%.1f" y="%.1f" %s>%s</text>`+"\n", x, y, attributes, html.EscapeString(text))
}

func (c canvas) drawGrid() {
	for tick := range c.y.tickCount + 1 {
		value := float64(tick) * c.y.step
		fmt.Fprintf(c.output, `<path d="M%d %.1fH%d" stroke="#ddd"/>`+"\n", areaLeft, c.y.scaleValue(value), areaRight)
		c.drawText(areaLeft-6, c.y.scaleValue(value)+4, `text-anchor="end"`, fmt.Sprintf("%.6g", value))
	}
	for tick := range c.x.tickCount + 1 {
		value := float64(tick) * c.x.step
		c.drawText(c.x.scaleValue(value), areaBottom+17, `text-anchor="middle"`, fmt.Sprintf("%.6g", value))
	}
}

func (c canvas) drawBand(band Band) {
	left := c.x.scaleValue(band.Start)
	fmt.Fprintf(c.output, `<rect x="%.1f" y="%d" width="%.1f" height="%d" opacity="0.1"/>`+"\n",
		left, areaTop, max(c.x.scaleValue(band.End)-left, 1), areaBottom-areaTop)
	c.drawText(left+5, areaTop+2, `writing-mode="tb" font-size="9" fill="#555"`, band.Name)
}

func (c canvas) drawSeries(index int, series Series) {
	// The Okabe-Ito palette, which stays distinguishable with colour blindness.
	colors := [...]string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9"}
	color := colors[index%len(colors)]
	fmt.Fprintf(c.output, `<path fill="none" stroke="%s" stroke-width="2" stroke-linecap="round" stroke-linejoin="round" d="`, color)
	connected := false
	for _, point := range series.Points {
		switch x, y := c.x.scaleValue(point.X), c.y.scaleValue(point.Y); {
		case !point.isFinite():
		case connected:
			fmt.Fprintf(c.output, "L%.1f %.1f", x, y)
		default:
			fmt.Fprintf(c.output, "M%.1f %.1fh0", x, y) // h0 renders an isolated point.
		}
		connected = point.isFinite()
	}
	c.output.WriteString(`"/>` + "\n")
	c.drawText(areaRight+14, float64(areaTop+10+18*index), `font-weight="bold" fill="`+color+`"`, series.Name)
}
