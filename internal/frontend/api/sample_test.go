package api

import (
	"testing"

	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/protocol/sampling"
)

func TestResumeRejectsOtherOptions(t *testing.T) {
	original := sampling.Options{ReserveCount: 2, WeightCap: 8}
	for options, isValid := range map[sampling.Options]bool{
		{}: true, original: true, {WeightCap: 8}: true, {ReserveCount: 3}: false, {WeightCap: 9}: false, {MaxPerOperator: 1}: false,
	} {
		var lookups resumableLookups
		token := lookups.addLookup("topic", SampleQuery{Count: 1, Options: original}, &seeker.Lookup{})
		if _, err := lookups.takeLookup(resumeKey{"topic", token}, &SampleQuery{Options: options}); (err == nil) != isValid {
			t.Errorf("options=%+v: err=%v, expected isValid=%t", options, err, isValid)
		}
	}
}
