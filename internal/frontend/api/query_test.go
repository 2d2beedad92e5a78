package api

import (
	"reflect"
	"strings"
	"testing"

	"example.com/cohortnet/internal/protocol/sampling"
)

func TestSamplingOptionsSurviveTheQueryString(t *testing.T) {
	expected := SampleQuery{
		Count: 3, Options: sampling.Options{ReserveCount: 4, WeightCap: 1<<64 - 1, MaxPerOperator: 2},
		Filter: sampling.Filter{AnyTags: []string{"a&b", "c"}, Reachable: true},
	}
	var decoded SampleQuery
	if err := BindSampleQuery(&decoded).Decode(BindSampleQuery(&expected).Encode()); err != nil || !reflect.DeepEqual(decoded, expected) {
		t.Errorf("query=%+v, err=%v, expected %+v", decoded, err, expected)
	}
}

// Nodes of earlier releases reject parameters that they do not know.
func TestUnusedSamplingOptionsAreNotSent(t *testing.T) {
	encoded := BindSampleQuery(&SampleQuery{Count: 1}).Encode()
	for _, name := range []string{"reserve_count", "weight_cap", "max_per_operator", "any_tag", "reachable"} {
		if strings.Contains(encoded, name) {
			t.Errorf("query=%q has %s", encoded, name)
		}
	}
}

func TestMalformedSamplingOptionsAreRejected(t *testing.T) {
	for query, expectedText := range map[string]string{
		"weight_cap=0": "at least 1", "max_per_operator=0": "at least 1", "weight_cap=-1": "non-negative integer", "weight_cap=1.5": "non-negative integer",
		"reserve_count=": "non-negative integer", "reserve_count=1&reserve_count=2": "expected once", "reachable=yes": "true or false",
	} {
		if err := BindSampleQuery(&SampleQuery{}).Decode(query); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("query=%q: err=%v, expected %q", query, err, expectedText)
		}
	}
}
