package proof

import (
	"fmt"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/testing/fixture"
	"example.com/cohortnet/internal/testing/knownissue"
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

// The retired key signs a second header for its own period, with a cohort of its choice that omits most providers.
func TestKnownIssueSupersededAuthoritiesBackdateAProof(t *testing.T) {
	genuine := certifyTopic(t, "test", nil)
	genuine.genesis.Replacements = epoch.ReplacementChain{{Index: 1}}
	genuine.genesis.Retirements = []epoch.Retirement{epoch.ComputeRetirement([]epoch.SignedHeader{genuine.header}, 0)}
	forged := certifyProviders(t, "test", fixture.NewPeers(8)[4:], providerCount/4, nil)
	var failure error
	if report, err := Verify(genuine.genesis, forged.buildSample(certifiedAt+1)); err == nil {
		failure = fmt.Errorf("a sample with population=%d is valid for a time at which the topic had %d providers", report.Population, providerCount)
	}
	knownissue.Report(t, "backdated-proof", failure)
}
