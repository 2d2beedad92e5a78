package proof

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
)

func TestSupersededAuthoritiesCertifyNothingLater(t *testing.T) {
	topic := certifyTopic(t, "test", nil)
	documents, header := topic.buildDocuments(), &topic.header.Header
	topic.genesis.Replacements = epoch.ReplacementChain{{Index: 1}}
	genuine := epoch.ComputeRetirement([]epoch.SignedHeader{topic.header}, 0)
	for _, document := range documents {
		topic.genesis.Retirements = []epoch.Retirement{genuine}
		if report, err := Verify(topic.genesis, document); err != nil || !report.IsSuperseded {
			t.Errorf("genuine %s: report=%+v, err=%v", document.Kind, report, err)
		}
		for description, retirement := range map[string]epoch.Retirement{
			"a later generation":  {LastGeneration: header.Generation - 1, LastActivatesAt: genuine.LastActivatesAt, ExpiresAt: genuine.ExpiresAt},
			"a later activation":  {LastGeneration: genuine.LastGeneration, LastActivatesAt: header.ActivatesAt - 1, ExpiresAt: genuine.ExpiresAt},
			"a later certificate": {LastGeneration: genuine.LastGeneration, LastActivatesAt: genuine.LastActivatesAt, ExpiresAt: certifiedAt},
		} {
			topic.genesis.Retirements = []epoch.Retirement{retirement}
			assertInvalid(t, topic, document, description)
		}
	}
}
