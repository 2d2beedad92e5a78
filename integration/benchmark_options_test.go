package integration

import (
	"crypto/ed25519"
	"fmt"
	"testing"

	"example.com/cohortnet"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/protocol/sampling"
	"example.com/cohortnet/internal/testing/fixture"
)

// sampleVariant is one option of a sample, as each interface spells it.
type sampleVariant struct {
	name    string
	options cohortnet.SampleOptions
	query   api.SampleQuery
	flags   []string
	// matchInterval means that every matchInterval-th provider can be drawn.
	matchInterval int
}

func listSampleVariants(issuer record.PublicKey) []sampleVariant {
	tags := []string{"zone-0", "zone-5"}
	return []sampleVariant{
		{name: "plain", matchInterval: 1},
		{"trace", cohortnet.SampleOptions{Trace: true}, api.SampleQuery{IncludeTrace: true}, []string{"--trace"}, 1},
		{"reserve-count", cohortnet.SampleOptions{ReserveCount: 50}, api.SampleQuery{Options: sampling.Options{ReserveCount: 50}}, []string{"--reserve-count=50"}, 1},
		{"weight-cap", cohortnet.SampleOptions{WeightCap: 10}, api.SampleQuery{Options: sampling.Options{WeightCap: 10}}, []string{"--weight-cap=10"}, 1},
		{
			"any-tag", cohortnet.SampleOptions{Filter: cohortnet.Filter{AnyTags: tags}}, api.SampleQuery{Filter: sampling.Filter{AnyTags: tags}},
			[]string{"--any-tag=" + tags[0], "--any-tag=" + tags[1]}, 5,
		},
		{"reachable", cohortnet.SampleOptions{Filter: cohortnet.Filter{Reachable: true}}, api.SampleQuery{Filter: sampling.Filter{Reachable: true}}, []string{"--reachable"}, 2},
		{
			"max-per-operator", cohortnet.SampleOptions{MaxPerOperator: 1, Filter: cohortnet.Filter{Issuers: []ed25519.PublicKey{issuer[:]}}},
			api.SampleQuery{Options: sampling.Options{MaxPerOperator: 1}, Filter: sampling.Filter{Issuers: []record.PublicKey{issuer}}},
			[]string{"--max-per-operator=1", "--issuer=" + issuer.String()}, 1,
		},
	}
}

// BenchmarkSampleOptions times a sample of 50 with each option through Go, HTTP and the command line. Providers have
// one of 10 tags, a capacity of 1 to 10 and an endorsement for one of 100 operators. Half of them are reachable.
func BenchmarkSampleOptions(b *testing.B) {
	w, issuerKey := startWorkload(b), fixture.DeriveKey("issuer", 0)
	for _, w.population = range []int{10, *largePopulation} {
		w.topic = fmt.Sprint(w.population)
		w.network.ImportCustomProviders(w.topic, w.population, func(index int, provider record.PublicKey, content *record.Content) {
			content.ChangedAt, content.Capacity, content.Tags = content.IssuedAt, uint64(1+index%10), []string{fmt.Sprint("zone-", index%10)}
			content.Endorsements = []record.Endorsement{must(record.EndorseOperator(issuerKey, content.Network, provider, content.ExpiresAt, fmt.Sprint("operator-", index%100)))}
			if index%2 == 1 {
				content.Flags = record.FlagDefaultAddress
			}
		})
		w.waitForTopic(b)
		for _, variant := range listSampleVariants(record.GetPublicKey(issuerKey)) {
			b.Run(w.topic+"/"+variant.name, func(b *testing.B) { w.timeSampleVariant(b, variant) })
		}
	}
}

func (w *workload) timeSampleVariant(b *testing.B, variant sampleVariant) {
	const count = 50
	variant.options.Count, variant.query.Count = count, count
	isExpectedCount := func(actual int) bool {
		return actual == min(count, (w.population+variant.matchInterval-1)/variant.matchInterval)
	}
	timeOperation(b, "Go", func() (*cohortnet.Result, error) { return w.node.Sample(b.Context(), w.topic, variant.options) },
		func(result *cohortnet.Result) bool { return isExpectedCount(len(result.Providers)) })
	timeOperation(b, "HTTP", func() (*api.Result, error) { return w.client.Sample(b.Context(), w.topic, variant.query) },
		func(result *api.Result) bool { return isExpectedCount(len(result.Providers)) })
	timeCommand := func(name, serviceFlag string) {
		timeOperation(b, name, func() (int, error) {
			return w.runCommand(append([]string{"sample", w.topic, serviceFlag}, variant.flags...)...)
		}, isExpectedCount)
	}
	timeCommand("CLI", w.apiFlag)
	timeCommand("Standalone", w.genesisFlag)
}
