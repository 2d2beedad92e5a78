package cli

import (
	"strings"
	"testing"

	"example.com/cohortnet/internal/frontend/api"
)

func TestPartialResultStatesItsBound(t *testing.T) {
	for expected, bound := range map[string]*api.Bound{
		"but bounded: no lease or shard raises a provider's chance in a sample\n  it covers 75.0% of the topic, and its oldest shard is 1m2.3s old": {
			SnapshotAgeMilliseconds: 62_345, Coverage: 0.75, IsBounded: true,
		},
		"may be biased\n  it covers 0.4% of the topic, and its oldest shard is 0s old": {Coverage: 1.0 / 256},
		"may be biased": nil,
	} {
		if err := checkCompleteness(&api.Topic{Status: api.StatusPartial, Bound: bound}); !strings.HasSuffix(err.Error(), expected) {
			t.Errorf("message=%q, expected it to end with %q", err, expected)
		}
	}
}

func TestListingHasTheWorstBoundOfItsPages(t *testing.T) {
	listing := &api.Result{Topic: api.Topic{Bound: &api.Bound{SnapshotAgeMilliseconds: 1, Coverage: 1, IsBounded: true}}}
	for _, bound := range []api.Bound{{SnapshotAgeMilliseconds: 9, Coverage: 0.5}, {SnapshotAgeMilliseconds: 2, Coverage: 1, IsBounded: true}} {
		appendPage(listing, &api.Result{Topic: api.Topic{Bound: &bound}})
	}
	if expected := (api.Bound{SnapshotAgeMilliseconds: 9, Coverage: 0.5}); *listing.Bound != expected {
		t.Errorf("bound=%+v, expected %+v", *listing.Bound, expected)
	}
}
