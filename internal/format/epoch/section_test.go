package epoch_test

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/fixture"
)

// newRotatedSeries returns a series in which every step of the rotation has its own schedule.
func newRotatedSeries(cohortCount int) *fixture.HeaderSeries {
	series := fixture.NewHeaderSeries(cohortCount, 1_800_000_000_000)
	for range fixture.RotationStepCount {
		series.Rotate()
	}
	return series
}

func transmit[Value any](t testing.TB, value *Value) *Value {
	t.Helper()
	received := new(Value)
	if err := codec.Decode(codec.Encode(value), received); err != nil {
		t.Fatal(err)
	}
	return received
}

// visitScalars calls visit for each number and flag below value, and for the first element of each array and slice.
func visitScalars(value reflect.Value, path string, visit func(path string, scalar reflect.Value)) {
	switch value.Kind() {
	case reflect.Struct:
		for field, fieldValue := range value.Fields() {
			if field.IsExported() {
				visitScalars(fieldValue, path+"."+field.Name, visit)
			}
		}
	case reflect.Pointer:
		if value.IsNil() {
			value.Set(reflect.New(value.Type().Elem()))
		}
		visitScalars(value.Elem(), path, visit)
	case reflect.Slice, reflect.Array:
		if value.Len() == 0 {
			value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		}
		visitScalars(value.Index(0), path+"[0]", visit)
	default:
		visit(path, value)
	}
}

func flipScalar(scalar reflect.Value) {
	switch {
	case scalar.CanInt():
		scalar.SetInt(scalar.Int() ^ 1)
	case scalar.CanUint():
		scalar.SetUint(scalar.Uint() ^ 1)
	case scalar.Kind() == reflect.Bool:
		scalar.SetBool(!scalar.Bool())
	}
}

// The test also covers the fields that a later change adds to Header.
func TestDigestAndDifferenceCoverEveryField(t *testing.T) {
	signed := transmit(t, newRotatedSeries(3).Latest)
	signed.Header.SetDecisions([]byte{1})
	visitHeader := func(visit func(string, reflect.Value)) {
		for field, value := range reflect.ValueOf(&signed.Header).Elem().Fields() {
			if field.Name != "Replacements" && field.Name != "HasSections" {
				visitScalars(value, field.Name, visit)
			}
		}
		visitScalars(reflect.ValueOf(signed.Header.Extensions[1]), "decisions", visit)
	}
	visitHeader(func(string, reflect.Value) {}) // fills the empty fields
	base := transmit(t, &signed.Header)
	visitHeader(func(path string, scalar reflect.Value) {
		flipScalar(scalar)
		defer flipScalar(scalar)
		if signed.Header.ComputeDigest() == base.ComputeDigest() {
			t.Errorf("the digest does not cover %s", path)
		}
		if rebuilt, err := transmit(t, signed.ComputeDifference(base)).Apply(base); err != nil || !bytes.Equal(codec.Encode(rebuilt), codec.Encode(signed)) {
			t.Errorf("the difference does not cover %s: err=%v", path, err)
		}
	})
}

func TestDigestIsTheSameForEmptyAndOmittedFields(t *testing.T) {
	header := newRotatedSeries(3).Latest.Header
	header.BannedKeys, header.Regions, header.TopicStripes, header.Extensions, header.Layout.Ranges = []uint64{}, []epoch.Region{}, []epoch.StripeSet{}, codec.Extensions{}, []epoch.TopicRange{}
	if header.ComputeDigest() != transmit(t, &header).ComputeDigest() {
		t.Error("the digest changed in transit")
	}
}

func TestOnlyTheActivatingHeaderKeepsTheEarlierDigest(t *testing.T) {
	for _, test := range []struct {
		previous            *epoch.Header
		version             int
		expectedHasSections bool
	}{
		{nil, 3, false}, {nil, 4, true}, {&epoch.Header{ProtocolVersion: 3}, 4, false}, {&epoch.Header{ProtocolVersion: 4}, 4, true}, {&epoch.Header{ProtocolVersion: 4}, 3, false},
	} {
		header := newRotatedSeries(3).Latest.Header
		header.ProtocolVersion = test.version
		header.SelectDigest(test.previous)
		hasEarlierDigest := header.ComputeDigest() == codec.ComputeDigest("cohortnet/header/2", &header)
		if header.HasSections != test.expectedHasSections || hasEarlierDigest == header.HasSections || (header.Regions != nil) != header.HasSections {
			t.Errorf("%+v: hasSections=%t, hasEarlierDigest=%t, regions=%v", test, header.HasSections, hasEarlierDigest, header.Regions)
		}
	}
}

func TestDifferenceAppliesToEachOfItsBases(t *testing.T) {
	series := newRotatedSeries(20)
	bases := []*epoch.Header{&series.Latest.Header}
	bases = append(bases, &series.Rotate(func(h *epoch.Header) { h.BannedKeys = []uint64{7} }).Header)
	bases = append(bases, &series.Rotate(series.ReplaceAuthority(), func(h *epoch.Header) { h.BannedKeys = nil }).Header)
	signed := series.Rotate(func(h *epoch.Header) { h.Cohorts, h.TopicStripes = h.Cohorts[:18], nil })
	difference := transmit(t, signed.ComputeDifference(bases...))
	for _, base := range bases {
		rebuilt, err := difference.Apply(base)
		if err == nil {
			_, err = series.Genesis.VerifyHeader(rebuilt)
		}
		if err != nil || !bytes.Equal(codec.Encode(rebuilt), codec.Encode(signed)) {
			t.Errorf("baseGeneration=%d: err=%v, expected the same header", base.Generation, err)
		}
	}
	for index := range difference.Sections {
		omitting := *difference
		omitting.Sections = slices.Delete(slices.Clone(difference.Sections), index, index+1)
		if !slices.ContainsFunc(bases, func(base *epoch.Header) bool {
			rebuilt, err := omitting.Apply(base)
			return err != nil || rebuilt.Header.ComputeDigest() != signed.Header.ComputeDigest()
		}) {
			t.Errorf("every base yields the header without the section at index=%d", index)
		}
	}
}

// describeView returns every answer of view that is exact, whichever sections it has.
func describeView(view *epoch.HeaderView, splitTopic record.TopicID) string {
	answers := []any{view.HeaderScalars, *view.Parameters, view.Regions, len(view.Replacements), view.GetDigest(), view.HasLink(), view.ListSplitTopics()}
	for index := range view.CountCohorts() {
		answers = append(answers, *view.GetSchedule(index))
	}
	for _, topic := range []record.TopicID{{}, {0x40}, {0xff, 0xff}, splitTopic} {
		answers = append(answers, view.FindRootCohort(topic), view.CountShards(topic), view.ListStripes(topic))
	}
	return fmt.Sprint(answers...)
}

func TestProofAnswersAsTheWholeHeaderOrNotAtAll(t *testing.T) {
	series := newRotatedSeries(72)
	header := &series.Rotate(series.ReplaceAuthority()).Header
	whole, prover := series.Latest.View(), epoch.NewHeaderProver(series.Latest.View())
	for _, topic := range []record.TopicID{{0x40}, series.SplitTopic} {
		view, err := series.Genesis.VerifyProof(transmit(t, prover.BuildProof(&topic, series.Genesis.ListKnownSections(nil), nil)), nil)
		if err != nil {
			t.Fatal(err)
		}
		if actual, expected := describeView(view, series.SplitTopic), describeView(whole, series.SplitTopic); actual != expected {
			t.Errorf("view=%s, expected %s", actual, expected)
		}
		if view.FindRootCohort(topic) != header.FindRootCohort(topic) || view.CountShards(topic) != header.CountShards(topic) || !slices.Equal(view.ListStripes(topic), header.ListStripes(topic)) {
			t.Errorf("topic=%s: the view differs from the layout", topic)
		}
		for index := range header.Cohorts {
			info, isKnown := view.FindCohortInfo(header.GetCohortID(index))
			if isKnown != (index == header.FindRootCohort(topic).Index) || isKnown && *info != header.Cohorts[index] {
				t.Errorf("topic=%s, cohortIndex=%d: info=%v, isKnown=%t", topic, index, info, isKnown)
			}
		}
		for id, expected := range header.IterateLists() {
			if info, isKnown := view.FindListInfo(id); isKnown != (id.Stripe.IsShared || topic == series.SplitTopic) || isKnown && info != expected {
				t.Errorf("topic=%s, list=%s: info=%v, isKnown=%t", topic, id, info, isKnown)
			}
		}
	}
}

func TestProofOmitsOnlyWhatItsReceiverHolds(t *testing.T) {
	series := newRotatedSeries(72)
	genesis, prove := series.Genesis, func(topic record.TopicID, held *epoch.HeaderView) *epoch.HeaderProof {
		return transmit(t, epoch.NewHeaderProver(series.Latest.View()).BuildProof(&topic, series.Genesis.ListKnownSections(held), nil))
	}
	first, err := genesis.VerifyProof(prove(series.SplitTopic, nil), nil)
	if err != nil {
		t.Fatal(err)
	}
	series.Rotate()
	proof := prove(record.TopicID{}, first)
	if _, err := genesis.VerifyProof(proof, nil); !errors.Is(err, epoch.ErrMissingBase) {
		t.Errorf("err=%v without the earlier view, expected ErrMissingBase", err)
	}
	second, err := genesis.VerifyProof(proof, []*epoch.HeaderView{first})
	if err != nil {
		t.Fatal(err)
	}
	const maxLength = 1_300
	if _, isKnown := second.FindStripeLists(second.ListStripes(series.SplitTopic)[0]); !isKnown || len(codec.Encode(proof)) > maxLength {
		t.Errorf("proof has %d bytes, limit is %d; the earlier topic's lists have isKnown=%t", len(codec.Encode(proof)), maxLength, isKnown)
	}
	if _, err := genesis.VerifyProof(transmit(t, second.GetProof()), nil); err != nil {
		t.Errorf("the proof for storage: %v", err)
	}
}

func TestAlteredProofIsRejected(t *testing.T) {
	series := newRotatedSeries(16)
	earlier := epoch.NewHeaderProver(series.Latest.View()).BuildProof(&series.SplitTopic, nil, nil)
	genuine := epoch.NewHeaderProver(series.Rotate().View()).BuildProof(&series.SplitTopic, nil, nil)
	view, err := series.Genesis.VerifyProof(genuine, nil)
	if err != nil {
		t.Fatal(err)
	}
	expectRejection := func(description string, alter func(*epoch.HeaderProof)) {
		proof := transmit(t, genuine)
		alter(proof)
		if _, err := series.Genesis.VerifyProof(proof, []*epoch.HeaderView{view}); err == nil {
			t.Errorf("%s: the proof verified", description)
		}
	}
	expectRejection("sections of the previous header", func(p *epoch.HeaderProof) { p.Sections, p.Path = earlier.Sections, earlier.Path })
	expectRejection("root of the previous header", func(p *epoch.HeaderProof) {
		p.Sections, p.Path, p.Core.SectionRoot = earlier.Sections, earlier.Path, earlier.Core.SectionRoot
	})
	for index := range genuine.Sections {
		expectRejection("omitted section", func(p *epoch.HeaderProof) { p.Sections = slices.Delete(p.Sections, index, index+1) })
		expectRejection("other index", func(p *epoch.HeaderProof) { p.Sections[index].Index++ })
		expectRejection("other kind", func(p *epoch.HeaderProof) { p.Sections[index].Kind += 16 })
		expectRejection("empty content", func(p *epoch.HeaderProof) { p.Sections[index].Content = []byte{0xa0} })
	}
	for index := range genuine.Path {
		expectRejection("altered path", func(p *epoch.HeaderProof) { p.Path[index] ^= 1 })
	}
	for index := range genuine.Core.Schedules {
		expectRejection("altered schedule", func(p *epoch.HeaderProof) { p.Core.Schedules[index] ^= 1 })
	}
}

// Each proof is valid under the signed root. An omitted section must not read as an empty one.
func TestProofWithoutASectionIsRejectedOrLeavesItUnknown(t *testing.T) {
	series := newRotatedSeries(16)
	whole := series.Latest.View()
	prover := epoch.NewHeaderProver(whole)
	for index := range prover.BuildProof(&series.SplitTopic, nil, nil).Sections {
		proof := prover.BuildProof(&series.SplitTopic, nil, nil)
		prover.OmitSection(proof, index)
		view, err := series.Genesis.VerifyProof(proof, nil)
		if errors.Is(err, codec.ErrMalformed) {
			continue
		} else if err != nil {
			t.Fatal(err)
		}
		_, hasCohort := view.FindCohortInfo(view.FindRootCohort(series.SplitTopic))
		_, hasLists := view.FindStripeLists(whole.ListStripes(series.SplitTopic)[0])
		if hasCohort == hasLists || describeView(view, series.SplitTopic) != describeView(whole, series.SplitTopic) {
			t.Errorf("sectionIndex=%d: hasCohort=%t, hasLists=%t, expected one unknown section and otherwise exact answers", index, hasCohort, hasLists)
		}
	}
}

func FuzzHeaderUpdate(f *testing.F) {
	series := newRotatedSeries(3)
	base := series.Latest
	whole := series.Rotate().View()
	f.Add(codec.Encode(&epoch.HeaderUpdate{Difference: series.Latest.ComputeDifference(&base.Header)}))
	f.Add(codec.Encode(&epoch.HeaderUpdate{Proof: epoch.NewHeaderProver(whole).BuildProof(&series.SplitTopic, nil, nil)}))
	f.Add(codec.Encode(series.Latest))
	expected := describeView(whole, series.SplitTopic)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var update epoch.HeaderUpdate
		var view *epoch.HeaderView
		err := codec.Decode(encoded, &update)
		if err == nil && update.Difference != nil {
			update.Whole, err = update.Difference.Apply(&base.Header)
		}
		if err == nil && update.Proof != nil {
			view, err = series.Genesis.VerifyProof(update.Proof, nil)
		} else if err == nil {
			view = update.Whole.View()
			err = series.Genesis.VerifyWholeView(view)
		}
		if err == nil && describeView(view, series.SplitTopic) != expected {
			t.Errorf("another header verified: %+v", view)
		}
	})
}
