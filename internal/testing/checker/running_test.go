package checker

import (
	"testing"

	"example.com/cohortnet/internal/testing/history"
)

// addRunningProvider adds a provider that tries to register from the second at, and that the listing omits.
func (f *listingFixture) addRunningProvider(at float64, faulty bool) *modelProvider {
	provider := f.addProvider(faulty)
	f.writeIntent(provider, at, true)
	return provider
}

func (f *listingFixture) writeIntent(provider *modelProvider, at float64, advertises bool) {
	f.writer.Write(history.Event{Intent: &history.Intent{
		Time: getModelTime(at), Topic: modelTopic, PublicKey: provider.key[32:], Advertises: advertises, Faulty: provider.faulty,
	}})
}

func (f *listingFixture) writeOutage(publicKey []byte, start, end float64) {
	f.writer.Write(history.Event{Outage: &history.Outage{PublicKey: publicKey, Start: getModelTime(start), End: getModelTime(end)}})
}

func (f *listingFixture) issueRecord(provider *modelProvider, at float64) {
	f.writer.Write(history.Event{Issued: &history.Issued{Time: getModelTime(at), Topic: modelTopic, Record: provider.signRecord(at, modelLease).Record}})
}

func TestRunningProviderMustBeIncluded(t *testing.T) {
	t.Parallel()
	authorityFault := history.Event{Fault: &history.Fault{Name: "authorities", Start: getModelTime(-40), End: getModelTime(0)}}
	runListingTests(t, []listingTest{
		{"renewal never saved", CheckExcludedProvider, func(f *listingFixture) {
			provider := f.addRunningProvider(0, false)
			f.saveRecord(provider, 0, 30)
			f.issueRecord(provider, 15)
		}},
		{"absent from the count of a sample", CheckExcludedProvider, func(f *listingFixture) {
			f.issueRecord(f.addRunningProvider(-21, false), -21)
			f.lookup.Count = 3
		}},
		{"hidden in the count by a pending provider", CheckExcludedProvider, func(f *listingFixture) {
			f.addRunningProvider(-21, false)
			f.issueRecord(f.addProvider(false), 45)
			f.lookup.Count = 3
			f.lookup.Shards[""] = 4
		}},
		{"tried for 61 s", CheckExcludedProvider, func(f *listingFixture) { f.addRunningProvider(-21, false) }},
		{"tried for 59 s", "", func(f *listingFixture) { f.addRunningProvider(-19, false) }},
		{"liar", "", func(f *listingFixture) { f.addRunningProvider(-21, true) }},
		{"withdrawing", "", func(f *listingFixture) { f.writeIntent(f.addRunningProvider(-21, false), 49, false) }},
		{"offline", "", func(f *listingFixture) {
			f.writer.Write(history.Event{Presence: &history.Presence{Time: getModelTime(20), PublicKey: f.addRunningProvider(-21, false).key[32:]}})
		}},
		{"disconnected", "", func(f *listingFixture) { f.writeOutage(f.addRunningProvider(-21, false).key[32:], 0, 5) }},
		{"all disconnected", "", func(f *listingFixture) {
			f.addRunningProvider(-21, false)
			f.writeOutage(nil, 0, 5)
		}},
		{"renewed on time after an outage", CheckExcludedProvider, func(f *listingFixture) {
			provider := f.addRunningProvider(-21, false)
			f.saveRecord(provider, -21, 55)
			f.writeOutage(provider.key[32:], 0, 5)
			f.issueRecord(provider, 6)
		}},
		{"no ticket during a fault", "", func(f *listingFixture) {
			f.addRunningProvider(-30, false)
			f.writer.Write(authorityFault)
		}},
		{"held a ticket during a fault", CheckExcludedProvider, func(f *listingFixture) {
			f.issueRecord(f.addRunningProvider(-30, false), -29)
			f.writer.Write(authorityFault)
		}},
	})
}
