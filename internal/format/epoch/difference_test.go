package epoch_test

import (
	"bytes"
	"errors"
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/testing/fixture"
)

// A client that asks for an earlier generation gets its difference from a later header.
func TestDifferenceRebuildsEveryHeaderFromEveryOther(t *testing.T) {
	series := fixture.NewHeaderSeries(20, 1_800_000_000_000)
	headers := []*epoch.SignedHeader{series.Latest}
	for _, edit := range []func(*epoch.Header){
		func(h *epoch.Header) { h.SetDecisions([]byte{1}) },
		func(h *epoch.Header) { h.BannedKeys, h.Cohorts = []uint64{7}, h.Cohorts[:3] },
		func(h *epoch.Header) { h.Regions, h.SharedStripes, h.TopicStripes = nil, nil, nil; h.MarkAsBarrier() },
		func(h *epoch.Header) { h.MarkAsBarrier(); h.SetDecisions([]byte{1}) },
		func(h *epoch.Header) { h.Extensions = append(h.Extensions, []byte{2}, []byte{3}) },
		func(h *epoch.Header) { h.Extensions, h.Layout = nil, epoch.Layout{CohortCount: 3} },
	} {
		headers = append(headers, series.Rotate(edit))
	}
	for _, base := range headers {
		for _, expected := range headers {
			rebuilt, err := transmit(t, expected.ComputeDifference(&base.Header)).Apply(&transmit(t, base).Header)
			if err != nil || !bytes.Equal(codec.Encode(rebuilt), codec.Encode(expected)) {
				t.Errorf("baseGeneration=%d, generation=%d: err=%v, expected the same header", base.Header.Generation, expected.Header.Generation, err)
			}
		}
	}
}

// Each element costs the receiver an encoding and three hashes before it can check a signature.
func TestDifferenceCannotAddElementsWithoutSections(t *testing.T) {
	series := newRotatedSeries(3)
	base := &series.Latest.Header
	genuine := series.Rotate().ComputeDifference(base)
	for name, edit := range map[string]func(*epoch.HeaderDifference){
		"cohorts":     func(d *epoch.HeaderDifference) { d.CohortCount = epoch.MaxCohortCount },
		"stripe sets": func(d *epoch.HeaderDifference) { d.StripeSetCount = epoch.MaxSplitCount },
	} {
		forged := *genuine
		edit(&forged)
		if _, err := forged.Apply(base); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("%s: err=%v, expected ErrMalformed", name, err)
		}
	}
}
