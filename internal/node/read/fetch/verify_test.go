package fetch

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/discovery/resolver"
	"example.com/cohortnet/internal/testing/fixture"
)

func buildHeaderProof(signed *epoch.SignedHeader, topic record.TopicID, known []epoch.KnownSection) epoch.HeaderUpdate {
	return epoch.HeaderUpdate{Proof: epoch.NewHeaderProver(signed.View()).BuildProof(&topic, known, nil)}
}

func TestServerIsBlamedOnlyIfItOmitsTheHeaderOfItsSnapshot(t *testing.T) {
	topic := record.TopicID{0x20} // Generation 2 replaces its cohort.
	// buildHeaders returns the headers of a response to a seeker that holds a proof of series.Latest, whose sections are known.
	type buildHeaders func(series *fixture.HeaderSeries, known []epoch.KnownSection, addToSeeker func(epoch.HeaderUpdate)) []epoch.HeaderUpdate
	for name, test := range map[string]struct {
		buildHeaders     buildHeaders
		expectedIsBlamed bool
	}{
		"no header": {func(series *fixture.HeaderSeries, _ []epoch.KnownSection, _ func(epoch.HeaderUpdate)) []epoch.HeaderUpdate {
			series.Rotate()
			return nil
		}, true},
		"a whole header has replaced the known sections": {func(series *fixture.HeaderSeries, known []epoch.KnownSection, addToSeeker func(epoch.HeaderUpdate)) []epoch.HeaderUpdate {
			addToSeeker(epoch.HeaderUpdate{Whole: series.Latest})
			return []epoch.HeaderUpdate{buildHeaderProof(series.Rotate(), topic, known)}
		}, false},
		"the server has missed a change of the authorities": {func(series *fixture.HeaderSeries, _ []epoch.KnownSection, addToSeeker func(epoch.HeaderUpdate)) []epoch.HeaderUpdate {
			held := series.Rotate()
			series.Rotate(series.ReplaceAuthority())
			addToSeeker(buildHeaderProof(series.Rotate(), series.SplitTopic, nil))
			return []epoch.HeaderUpdate{{Whole: held}}
		}, false},
	} {
		series := fixture.NewHeaderSeries(16, time.Now().Add(-10*time.Minute).UnixMilli())
		cache := resolver.New(resolver.Config{Genesis: series.Genesis, Now: time.Now, IsLookupOnly: true})
		client, err := New(Config{Genesis: series.Genesis, Client: rpc.NewClient(nil, series.Genesis.NetworkID()), Resolver: cache, Now: time.Now})
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		addToSeeker := func(update epoch.HeaderUpdate) {
			if err := cache.AddHeaders([]epoch.HeaderUpdate{update}); err != nil {
				t.Fatal(err)
			}
		}
		addToSeeker(buildHeaderProof(series.Latest, series.SplitTopic, nil))
		response := &message.PinResponse{Headers: test.buildHeaders(series, series.Genesis.ListKnownSections(cache.GetLatestView()), addToSeeker)}
		response.Proof = &snapshot.IndexProof{Certificate: snapshot.Certificate{Checkpoint: snapshot.Checkpoint{Cohort: series.Latest.Header.FindRootCohort(topic)}}}
		_, pollErr := client.verifyPolled(t.Context(), client.verifier, netip.AddrPort{}, response, topic, nil)
		for search, err := range map[string]error{
			"poll":  pollErr,
			"pin":   (&pinSearch{client: client, verifier: client.verifier}).handleResponse(t.Context(), netip.AddrPort{}, response),
			"first": (&firstSearch{client: client, verifier: client.verifier}).handleResponse(netip.AddrPort{}, response),
		} {
			if err == nil || errors.Is(err, request.ErrInvalid) != test.expectedIsBlamed {
				t.Errorf("%s: search=%s: err=%v, expected an error with isBlamed=%t", name, search, err, test.expectedIsBlamed)
			}
		}
	}
}
