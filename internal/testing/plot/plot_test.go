package plot

import (
	"encoding/xml"
	"math"
	"slices"
	"testing"
)

func TestRenderSVG(t *testing.T) {
	const name = `<script>alert("x")</script> & co`
	image := RenderSVG(Chart{Series: []Series{{Name: name, Points: []Point{{0, 0}, {5, 10}, {6, math.Inf(1)}, {10, 5}}}}}, Chart{})
	var document struct {
		Charts []struct {
			Texts []string `xml:"text"`
			Paths []struct {
				Data string `xml:"d,attr"`
			} `xml:"path"`
		} `xml:"g"`
	}
	if err := xml.Unmarshal(image, &document); err != nil || len(document.Charts) != 2 {
		t.Fatalf("chartCount=%d, expected 2; error=%v", len(document.Charts), err)
	}
	chart := document.Charts[0]
	if !slices.Contains(chart.Texts, name) {
		t.Errorf("texts=%q, expected to contain %q", chart.Texts, name)
	}
	const expected = "M60.0 208.0h0L375.0 32.0M690.0 120.0h0"
	if actual := chart.Paths[len(chart.Paths)-1].Data; actual != expected {
		t.Errorf("path=%q, expected %q", actual, expected)
	}
}
